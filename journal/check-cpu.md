# The CPU of a check on the index

## Problem

A `production` check cost an index node about 160 µs, and the goal was 50. The guess was that the plans were interpreted, and that the code was cold.
Plans were already cached by shape, and a cycle's checks already ran together. The profile showed three other things:

- A response was written as protobuf, with each packed UUID expanded, and then searched and packed again.
- Each of 100 rows and 105 returned vertices passed through five to eight small cursor objects, at 55 to 100 ns each.
- The processor is slow: a shared 2.1 GHz Xeon thread, on which a miss of the L2 cache takes 110 to 155 ns.

## Result

**The goal is missed.** The parts of a check fell from 135 to 101 µs.

Two clusters ran at the same time on 12 shared cores, `f00bc010` and `7201ca67`: three nodes with two loops, only checks at 2,000/s per loop, and `index-paid` at scale 0.007.
This is one run of each, profiled without the kernel. The later build also has a cheaper feed and another admission.

| µs per check | Before | After |
|---|--:|--:|
| Executing four reads, with their responses | 64.1 | 54.6 |
| Joining, compacting and delivering them | 24.3 | 4.6 |
| Splitting, admitting and planning | 12.3 | 12.6 |
| HTTP/2 and gRPC input | 8.5 | 4.3 |
| TLS input; all output to clients | 9.3; 16.4 | 10.0; 14.9 |
| **These parts** | **135** | **101** |
| The processes' CPU time, with the kernel, quorum rounds, timers and the compiler | 247 | 218 |

## What each change gained

`IndexStoreBenchmark` at scale 0.02 with `paid`, an index of 570 MB, all builds at the same time on one set of cores. It has warm code and no compaction.

| Build | µs in three rounds | Response, bytes |
|---|---|--:|
| Before. Its compaction took 16 µs more in a cluster | 42.2, 46.0, 49.8 | 8,100 |
| Vertices and edges written in compact form | 43.1, 46.4, 56.7 | 4,100 |
| Rows filtered and vertices written in batches, with flat page tables | 32.7, 35.9, 39.7 | 3,900 |
| Starts looked up together, and one loop for `shards` | 32.1, 34.7, 41.4 | 3,900 |

The last step is within the noise there, where a batch has one check.

| Attempt | Result | Kept |
|---|---|---|
| Whole DATA frames without gRPC's deframer (`DirectMessageReader`) | 8.5 µs became 4.3 in the profile above. Writes take the same path | Yes |
| The compiler's normal inlining limits; its trap limits; the parallel collector; all three | 45.8 µs became 43.7; 41.6; 40.8; 38.4, in one run each | No: they exist for failovers and pauses |
| A batch size from the filter's observed pass rate | Written, not measured: the benchmark's rate is the half that the fixed rule assumes | No |

Wrong guess: that writing the compact form directly would by itself make the writers cheaper. It only made the compaction free. The time was in the calls per element, and it fell when
`VertexRepeater` and `PinnedRecords` did the usual case in loops over native memory. The general cursors remain the definition, and take every row that those loops decline.

A response is about 3.9 KB instead of 8.1. The search gave 46% of the plain size on smaller answers, against 48% now.

## What is left

No method has more than 7 µs. Of the execution's 55, about 15 are cache misses in the loops that prefetch, 9 write 20 edges, 8 write the vertices, and the rest opens and scans
25 lists. The same code takes 1.5 times as long in a cluster as in the benchmark, for a reason that was not isolated. The transport's 29 µs follow the number of packets.

| Not built | Reason |
|---|---|
| A columnar response of stored bytes, which the client expands | It would remove most of the writers' time, but ties the protocol to the index's layout, and moves the work to the client, whose CPU is also short |
| Edges as copies of an earlier one, like vertices | A quarter of a card's 20 payments would be the first of their shape. An estimated 4 µs |
| An integer column per vertex property | One miss per filtered row instead of two, but half of the rows are returned and need their record anyway. An estimated 2 µs |
| Parsing HTTP/2 frames without Netty | About 2 µs, and the reader would have to see a connection from its first byte |

## Without an index

Checks alone at 5,000/s with `--schema none` cost 711 µs each on `7201ca67` and 741 on 0.3.0, in one run of each at the same time. No read mechanism of the shards was measured again or deleted.

## Other shapes

`bench shapes` on three nodes of 3 shared cores with 1.2M edges, one run. Server CPU is in µs per read, and no answer differed. The two uncovered shapes show the noise.

| Shape | Shards | Index |
|---|--:|--:|
| `account_risk` (a get) | 39 | 35 |
| `top_recipients`; `common_recipients` | 56; 86 | 42; 47 |
| `three_hops`; `money_paths` | 272; 239 | 100; 195 |
| `device_peer_transfers`; `subgraph`; `nearest_risky` | 280; 298; 163 | 108; 122; 37 |
| `senders`; `card_merchants` (uncovered) | 77; 46 | 75; 47 |

`money_paths` gains little, and less than in [an earlier run](index-queries.md#other-shapes). It was not profiled; paths are still written as plain bytes and compacted afterwards.
