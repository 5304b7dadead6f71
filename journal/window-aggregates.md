# Window aggregates

A 24-hour sum over a merchant with 120,000 edges and 300 writes/s ran 21 to 35 times a second on three 2-core nodes, and was refused at 10M edges.
It scanned the window, and under writes it also paid for `ScanIsolation`. The target was 20,000/s at either size.

## Where the summaries live

| Option | For | Against |
|---|---|---|
| In snapshots, per block of a list, and in deltas | Ready at a restart | A new format, whose bytes would depend on the schema. Declaring needs a rewrite of each snapshot. A tombstone cannot be subtracted from a minimum, so a read has to merge layers of summaries |
| Derived on the heap, over the merged list (chosen) | No format changes, and one tree whatever the layers | Computed again after a restart |

The first option was not built. The decision rests on the measured price of the second: 1.4 bytes of heap per edge, and 100 to 230 ns per edge to compute on a
loaded machine, so 1 to 2 s once for 10M edges. A read computes only as far back as its window.

Buckets of time were rejected on paper: an import gives thousands of edges one timestamp, so a bucket has no bound on its size. Leaves end at an edge's position instead.

## Keeping them right

The first version had one mechanism: each change marked its leaf, which was scanned again. That was right at once, but slow for the usual write.
CPU per change of a list with 1M edges, on one thread of a heavily loaded machine, two runs each:

| µs | No declaration | Scan the leaf | Add a new edge in place |
|---|--:|--:|--:|
| Newest edge, one per batch | 0.9-2.7 | 26-27 | 3.0-3.9 |
| Newest edge, 32 per batch | 0.5-1.1 | 1.6-1.8 | 2.2-2.3 |
| Random timestamp | 1.2-3.1 | 33-34 | 3.4-3.5 |
| Delete of the oldest, 32 per batch | 2.4-4.1 | 4.9-5.6 | 4.9-5.0 |
| An edge of a short list | 0.9-1.2 | 0.9-1.1 | 1.0-1.1 |

Adding in place needs a summary that ignores order. Only the choice between 0.0 and -0.0 depended on it, so -0.0 is now the smaller.
Updates and deletes still scan their leaf. A window with two partial leaves took 22 to 26 µs in the same runs.

## The index

The index keeps no summaries. It counts the window in O(log degree), and leaves a long one to the shard. I expected that to be free, but each read then waited for two
quorum rounds: 9,800 against 16,100 queries/s without an index, in single runs on a loaded machine. With `HubHints` it was 17,400.

## Results

`raftgraph bench hub --nodes 3 --shards 12 --cores 2` on a quiet machine, 300 writes/s, three runs each, with no wrong answer:

| 120,000 edges | Queries/s | p99 |
|---|--:|--:|
| `--scan`, 12 in flight | 21-35 | 2.4-4.1 s |
| Declared, no index | 26,300-28,000 | 5.0-5.2 ms |
| Declared, an index on each node | 21,500-22,400 | 7.2-7.4 ms |

The two declared rows are from commits 15 minutes apart, and the cause of their difference was not traced. In a profile the window is 12% of the server's samples, and the rest
is mostly the path of any single read.

The figures for 10M edges are single runs on a loaded machine, without pinning: 17,800/s without an index, and 16,100/s with one. With 120,000 edges that machine gave 16,100 and 17,400.
The schema change took 2.5 s without an index, and 74 s with one. I first blamed the background priority, but that lowers the rate to a quarter at most. The call also waits for the index, which was probably
still behind the import; that was not traced. On the quiet machine the run with an index did not finish within its limit of about 100 s, so 10M has no figure there.

## The write condition

`if_within` is checked after its put has become a pending change, so a replacement, an earlier mutation of the request and another client's uncommitted write are one case.

A window that ends at the edge's own timestamp would be the natural definition, but it is unsafe: of two concurrent payments, the one with the earlier timestamp can arrive second, and
would not see the other. The window therefore has no upper bound.

Without a declaration it scans at most 10,000 edges and then refuses, so cards need no schema. The cost of pending changes is linear in those of the source, and so quadratic within one request;
it counts against the request's limit on reads. With the pending changes sometimes ignored, all three tried seeds of the simulator's `WINDOWS` runs failed.
