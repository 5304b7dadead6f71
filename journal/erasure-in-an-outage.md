# An erasure of in edges needs every shard

A shard that does not answer may hold a saved edge into the vertex whose mirror is still in its outbox. The vertex's shard cannot tell that from the
same outage without such an edge. So two promises conflict: "an acknowledged erasure leaves no earlier edge", and P5's "other shards continue".

| Option | Result |
|---|---|
| Acknowledge, and ignore the shard (0.3.0) | The edge stays, with its properties, and recreates the vertex |
| Acknowledge, keep a tombstone, and erase what the shard delivers on its return | It also erases edges that were written and acknowledged after the erasure, just as the shard returned |
| The same, but only up to the version that the source had at the erasure's commit time | A clock error of half a second erases an acknowledged edge or keeps an earlier one. The edge is readable between the shard's return and the cleanup. It needs a second kind of deletion and a search of the log |
| **Start only when every shard has answered** | Chosen. It is exact, uses no clock, and deletes `ErasureBounds` and the unknown version bounds |

The tombstones were only reasoned, not built. The cost is availability: while any shard has no majority, such erasures are refused in all shards. An outage
may cost time but not a right answer, and an erasure is rarely urgent. Plain deletes still go on after 1 s, and count an unacknowledged edge as a later write.

First attempt: wait in the shard for half of the request's timeout. The coordinator resends a call after 1 s, so the refusal came back as `OUTCOME_UNKNOWN`.
The shard now answers within 750 ms, and the coordinator repeats the call, as it does for a vertex that is being deleted.

An erasure that 0.3.0 left running with an unknown bound has the bound 2^63-1, and so deletes every edge from that shard that its scan meets.

With the wait for other shards disabled, `ErasureChecker` fired in none of 400 random seeds: a client must have seen the out half while its mirror is delayed, and then
erase that target. So the scripted `ErasureCoverageTest` is what guards this rule.
