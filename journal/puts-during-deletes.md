# Puts that change nothing during a delete

## Problem

A stepwise delete removes the edge versions that existed at its start. A put that repeats an edge's values keeps its version, and the source's shard does not know of a
delete in the target's shard. So a client could see the delete's first effects, put an edge again, get `UNCHANGED`, and lose that edge.

## Options

They were compared by reasoning, and only the last was built. A put that changes its edge had to stay as cheap as it is.

| Option | Verdict |
|---|---|
| Every put logs a new version | A repeated import would rewrite the graph and fill the stream |
| The source remembers such puts, and the delete skips them | The memory must outlast a failover, and a delete that waits for hours |
| The delete first logs a notice in every source shard | Two more commits per shard and delete. A shard that was down accepts puts before its notice arrives |
| The source asks the target after the commit | The edge can be gone by then, and the outcome is already logged |
| **The source asks the target before it answers `UNCHANGED`** | Only such a put pays |

The evaluation stops at the first put that changes nothing, and is rolled back. The leader then reads the deletions at all targets of the request, and evaluates it again.
A covered edge gets a new version, unless the put has a condition or the deletion covers updates: then it waits. A delete that starts after that read had no visible effect
when the put began, so the put may count as the earlier one.

A loop has one call per target shard at a time, which all waiting requests share. At feature level 1, or for more than 64 KiB of vertices, that call lists all of the shard's deletions.

The rollback first lost the locks that a Cypher commit had released in the same request, which would have failed each of its attempts. They are now restored.

## A target that does not answer

Answering `UNCHANGED` would bring the bug back whenever only the path between the two leaders is cut. So the put gets `UNAVAILABLE`, where a put that changes its edge gets
`OUTCOME_UNKNOWN`. A write with `wait_for: SOURCE` must go on without the target, so it takes a new version after 750 ms, which is always safe.

## Cost

Three nodes and four shards on a busy shared machine, over HTTP, in the last two of four rounds. Three of four edges have a remote target. The earlier code was not timed; its equal put needed no second shard.

| Puts | Median of 200 single requests | 20,000 in requests of 2,000 |
|---|---|---|
| Changing | 3.09 ms, 3.28 ms | 0.67 s, 0.93 s |
| Equal | 3.66 ms, 3.46 ms | 0.59 s, 0.62 s |

So an equal put now takes about as long as one that changes its edge.
