# A plain delete and the edges of an unreachable shard

A `delete_vertex` without `erase` goes on after 1 s without a shard that does not answer. An edge that this shard has saved but not delivered arrives later, and recreates the vertex.
Its write was not acknowledged, so it may take effect at any time. The order is visibly wrong only for a client that read the edge at its source before the delete.

## No design is both exact and available

Cut the source's shard S off from the vertex's shard T, and consider two executions. In the first, S saves the edge, and T then acknowledges the delete. In the second, T acknowledges the delete, and S then saves the edge.
No message passes between S and T meanwhile, and no promise may rest on clocks. So each node sees the same in both, and the cluster does the same after the cut has healed.

| What it does | Wrong in |
|---|---|
| Keeps the edge | The first: an edge that was saved before the delete survives it |
| Deletes the edge, by a tombstone | The second: an earlier delete removes a saved write, which may even be acknowledged once the cut heals |
| Refuses the delete | Neither, but then no vertex can be deleted in any shard while one shard has no majority, against P5 |

Keeping the edge loses no data and contradicts no response, so it stays. An erasure [refuses](erasure-in-an-outage.md), and is the exact delete for those who prefer that.
`ErasureCoverageTest.plainDeleteCoversAnUnacknowledgedEdgeOfAnUnreachableShard` is an expected failure.

A second reader (model) found that this argument covers only writes that commit at the source first. A write that first commits an intent at its target appears exact and available, for one more commit per edge. That design was not built.

That commit cannot overlap the source's. If S saves the edge without waiting for a message from T, the cut drops the intent too, and the two executions are again the same for every node.
So it adds a round to every edge write between shards. These variants without a round were also only reasoned about:

| Variant | Why it fails |
|---|---|
| S holds a lease from T, and the delete waits until it has expired | A suspension of S stops the lease's clock, and the tombstone then removes a later write |
| The tombstone removes the edges with an earlier commit time | The same, for any clock of S that is behind |
