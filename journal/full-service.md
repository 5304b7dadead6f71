# From launch to full service

## Problem

`bench repair` stopped its clock when a replica voted. With its backlog applied, repair was only 0.7 to 1.1 times as fast as replay.
The benchmark now waits until the node has applied everything and leads its share, and gives each method a new cluster with the same data.

## Three ways to catch up

`CatchUpBenchmark`: one shard of 9.4M edges misses 940,000 payments. One thread with compiled code, three rounds, on a busy
32-core machine. The network column is computed for 10 Gbit/s.

| Option | Bytes | Source, s | Receiver, s | Network, s |
|---|--:|--:|--:|--:|
| Copy the log and apply it | 174 MB in `bench repair` | None | 2.9, 2.2, 2.5 | 0.14 |
| Copy a ready-to-read delta (a lower bound: write, sync, map and verify that many bytes) | 168 MB | A freeze | 0.75, 0.78, 0.28 | 0.13 |
| Write a fresh snapshot and copy it | 954 to 1,085 MB | 5.3, 6.1, 3.6 | 3.0, 1.9, 3.1 | 0.8 |

A fresh snapshot loses. **The delta would win by up to 3 to 9 times, and was not built.** A delta holds absolute addresses and trees on the
heap, so it needs a relocatable format. The log must still be copied for streams, and a restart would apply the node's own log unless
deltas were also stored. So a returning node's work still follows the changes that it missed.

## The backlog (removed)

Ranges are still decoded in parallel, but the loop now inserts them into the delta at once. The backlog copied each mutation once more, and began
only after the transfer. `6aa9e70` has it.

`bench repair --profile smoke --cores 4 --scale 0.001 --scenario node --method peers --rounds 1 --consumers 5 --set checkpoint.log.size=4GiB`,
two clusters at once on 32 cores, commits alternating. A time limit cut off most runs, so only one pair is complete.

| Case | Version | All open, s | First open to all applied, s | Full service, s | Live p99 ratio |
|---|---|--:|--:|--:|--:|
| One replica missed 940,000 writes; 1,000 payments/s | Backlog | 2.6 | 5.3 | 7.9 | 1.8 |
| | At once | 2.9, 3.5 | 2.8, 3.2 | 5.7, 6.7 | 2.2, 3.3 |
| Six missed 200,000 each; 5,000 payments/s | Backlog | 3.8 | 3.7 | 8.1 | 24 |
| | At once | 4.6 | 2.7 | 7.8 | 33 |

A replica now opens later, because it applies its own log first. **The targets of 3 s for a replica and 1.5 for the p99 ratio are missed.**
Of the replica's 5.7 s, 2.9 s are the start and 2.8 s the repair, against about 0.3 to 0.8 s for moving its bytes. The ratio for six replicas probably
comes from leaderships that return to code which is not yet compiled; that was not profiled.

Against replay, two rounds with three replicas that missed 60,000 writes each, at 300 payments/s on a busy machine, gave full service after 5.0 and
4.8 s against 6.7 and 6.1 s: 1.3 times, and most of that in the start. A full-size replica, node or rack was not measured.

## A warm-up cluster in memory (removed)

The commit "Warm up a restarting node with a cluster in memory" ran writes and traversals through three scratch engines on a thread of low
priority, for up to 6 s from the start, and delayed leadership until then. Six small replicas at 2,000 payments/s, not pinned, on a busy machine, alternating:

| | Write p99 before the launch, ms | From launch to full service, ms |
|---|--:|--:|
| Without | 16, 14, 16 | 20, 50, 24 |
| With | 37, 11, 55 | 37, 116, 25 |

The noise exceeds any gain, and two runs with the warm-up ended early: the benchmark then accepted the share that the node had before its failure.
The comparison deserves a repeat on idle, pinned cores at a high rate.

## Power loss of all nodes

Three nodes with two loops each share 4 cores; 32 shards, scale 0.001, 1,500 payments/s, no class archive. One run each.

| Variant | Restart until check p99 is below 200 ms, about, s |
|---|--:|
| Defaults | 23 |
| Only the first compiler tier | 21 |
| `admission.max_pending_requests=128` | Over 30 |
| The warm-up cluster, ending at readiness; it completed 1,057 requests | 24 |

Wrong guess: that refusing the backlog of retries would leave CPU for recovery. It was slower. In the last run the replicas were open
after 11 s, and in 25 s one node used 10.5 s of CPU for compiling, 10.5 s in its loops and 2.3 s for loading, which is most of its
share. **The target of 10 s is missed.** Not tried: keeping compiled code or profiles across restarts.
