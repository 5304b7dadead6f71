# The heap of large writes

A request of 700 bytes can log 14 MB, because each change carries its element twice. Every limit on that was per shard, and [a node with 64 replicas ran out of heap](bugs/large-entries-stay-on-heap.md).

## What replicas retained

The report named five fields from a heap dump. To find the rest, `RetainedHeapTest` walks the fields of a leader and a follower after seeded large writes, and names each path above 600 KB.
On the unfixed code, one run showed up to eight such paths with 1 to 9 MB each.

| Option | Verdict |
|---|---|
| Clear each slice after each use | About 60 fields, a write barrier for each on the hot path, and the next field would be forgotten |
| Replace all cursors after an operation above a size | Chosen for the cursors over requests and entries. The size is 16 MiB divided by the number of shards, from 8 to 256 KiB |
| Give the cursors to the thread | Chosen for those that read the store |

The wrong guess was that the size of an operation tells whether a buffer has grown. A small put passes over large neighbors while it searches a list, and the test still found 1 MB in three cursors. Those now belong to the thread.

## A budget for changes

| Option | Verdict |
|---|---|
| Refuse while the node is above a limit | Each loop can then add 16 MiB at once, and a failed target shard that fills the outboxes would stop all other writes |
| Reserve 16 MiB before each evaluation | Small writes would wait for each other |
| Retry in the coordinator | A refused evaluation can cost megabytes of copying, and would be repeated every 20 ms |
| **Charge during the evaluation, beyond a share per shard, and refuse with `OVERLOADED`** | Chosen |

The charge is computed from a leader's pending entries and outboxes, and not by pairs of calls, so no path can leak it. These options were compared by reasoning.

The first version counted only leaders. It passed the large edge updates of `WriteLimitsIT` with 64 shards and 1 GiB twice, and then two nodes exited in a run whose CPUs were so busy that leaders stepped down.
Their logs were lost, so the cause is inferred: a leader's charge ended with its term, while its outbox stayed on every replica. A node now also samples the outboxes and unapplied entries of all its replicas, and its leaders refuse large writes above three times the limit.

A follower refuses nothing. It holds what the leaders on other nodes have admitted, which in a large cluster can exceed its budget while only its own disk is slow.
