# Cypher on the cluster

[The front end](cypher-front-end.md) had only an in-memory graph. Connecting it raised three questions: how to read many vertices' edges with an API that pages
only one, how to commit across shards without misleading a driver's retry, and how to keep a runaway statement from making risk checks late.
[The manual page](../docs/internals/cypher.md#on-a-node) describes the result.

## Runaway statements

Three nodes of three cores and 2 GiB of heap took 2,000 payments/s with native checks for 10 s (`bench payments --profile smoke --scenario steady --variant full-fanout
--consumers 5 --nodes 3 --cores 3 --shards 16`). Twelve clients repeated statements that ran until their timeout of 8 s: half `UNWIND` loops, half `-[*1..6]-` from every account.
The machine and its disk were shared with other work. The first two rows alternated; the third ran afterwards.

| | Check p50, ms | Check p99, ms | Late checks of 20,000 | Loops waiting for a CPU on node 1 |
|---|---|---|---|---|
| No statements | 1.1, 1.0, 1.0 | 5.3, 2.4, 3.6 | 0, 0, 0 | 1 to 3% |
| Bulk requests, and turns on an eighth of the cores (chosen) | 1.8, 1.2, 1.2 | 8.5, 4.7, 4.9 | 0, 0, 0 | 6 to 8% |
| Live requests, and only `Thread.yield` | 9.2, 9.7, 9.2 | 49, 61, 45 | 190, 272, 157 | 26 to 27% |

Without turns, each node logged 157 to 316 allocation stalls of the garbage collector, whose threads have a lower priority than carriers; with turns, none.
The two mechanisms were not measured apart, nor near the highest rate. The p99 of writes was 254, 6 and 6 ms with statements and 22, 6 and 5 ms without. An earlier
run without statements had 145 ms, so the shared disk probably explains the first.

- Giving a small node one whole core for long statements was the first version. Its check p99 was 7, 8 and 165 ms, with 868 late checks in the third run.
- That first comparison showed no gain from taking turns. The cause was a bug: the JDK sizes the scheduler of virtual threads by the CPUs of the thread that first uses it, and
  an event loop is bound to one. All statements shared one carrier. Carriers also inherit that binding and the loop's short time slice, and now undo both.
- A lower OS priority would be better than pauses, but a virtual thread has none, and an unprivileged carrier cannot raise its own again. A custom scheduler needs the JDK's internals. Not built.
- A statement is long by its counted work, so that a slow node does not demote checks. Each list operation first counted as 256 steps, which could have demoted a check with a cycle search.
- Forty concurrent statements of each of seven large shapes, on a node with 512 MiB of heap, got results or errors, and the node stayed up.

## Expansion

One paged request per vertex would cost a request per row, and the traversal index answers no page. So a batch of vertices is probed in one traversal with a limit, and those that exceed it
again with at least eight times that limit. The price is that a hub's newest edges are read more than once, about 37,000 of them before it is paged.
Page tokens were replaced by a cursor, because a stateless token would discard the rest of a batch at each vertex that exceeds the limit.

## Commits

One native request with `allow_partial` is not enough. An edge's in half can create its target before the target's own put with `expected_version: 0` arrives, and a
`DELETE e, b` can find the in half of `e` still there. Three phases avoid both, and one request per shard makes every reply either applied, refused or unknown.

Reading keyed vertices ahead, and an edge by its key, cut 10,000 rows of three `MERGE`s from 13.4 and 7.8 s to 5.3 and 1.6 s (single runs, the first of each on new nodes). Between existing
vertices they take 4.3 s, because each edge is still one round trip.

## What went wrong

A filter on a neighbor was pushed down in writing statements too. The filter saw one version and the write expected a later one, so two statements could both
claim a vertex with `WHERE … SET`. Random queries cannot find that, because they have no concurrent writer; reading the code against the documented promise did.
