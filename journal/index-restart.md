# Restarting an index node

## Problem

A rack should be in full service 30 s after its launch. With 600M edges, a dedicated index node of 8 cores needed 174 to 239 s, and was half idle ([the runs](time-breakdown.md)).
Its index took 19 GiB and its checkpoints 22 GiB, on a disk of about 24 GB. It copied a third of the shards again instead of loading them.

## Causes

These come from the code and from smaller runs. None was measured again at full size.

| Cause | Evidence | Change | Gain by itself |
|---|---|---|---|
| A file was replaced only once retention had passed it, or after 10 minutes | `IndexCheckpointTest`: an outage of half of the retained log copied a shard again | Due after an eighth of the retained entries; at `index.build.rate` after a quarter | No copy in that test |
| Files could hold as much log as their part's size | After a bulk load, the node below replayed 522 MB | A quarter of that size | 277 MB |
| With less than twice a part's size free, a replacement deleted the file and wrote none. Each such refusal delayed all other files by 10 s | `IndexCheckpointTest` | The former file makes room for the new one; `status` reports missing files | All files remain with room for less than one copy |
| Every edge half repeated its neighbor's key, and the load encoded every leaf again | The profile | Raw records and leaves, and each key once per file | At scale 0.1: from 2,784 to 2,261 MB; load from 35.1 to 15.4 CPU-seconds; write from 20.4 to 15.7 |
| The pools had one thread per event loop, so 4 on 8 cores | The code | Up to two per loop, if there are that many cores | Not measured alone |
| A source divided `index.build.rate` among its loops, so one shard got a quarter of it | The code | One rate for the node | Not measured alone |
| A log page held 1 MiB before the layout's selection | `IndexBuildTest`, with a layout that omits most bytes | Pages are filled by what remains, from up to four times as much log | From 88 to 28 round trips |

**Wrong guess:** that checkpoints ignore `disk.reserve`. Each write checked it, and 1.3 GB is what the automatic reserve of 1 GiB leaves, so the run's 5 GiB probably did not apply to those nodes.
But nothing deleted a file until its next replacement, so growing replicas could be suspended beside gigabytes of checkpoints. Files now give way one reserve earlier.

## Result

Scale 0.05 of `production` with `index-newest`: an index of 1 GB that missed 1.5M payments, which is that scale's share of 20 minutes at 25,000/s. One source on the same machine, cold files, 4 loops on 8 cores.
Other jobs kept the machine at a load of 75 to 100 on 32 cores, so only the CPU times are reliable. Three alternating runs:

| | `52da3a6d` | Now |
|---|--:|--:|
| Launch to ready, s | 17.1, 17.1, 17.7 | 8.8, 12.1, 18.5 |
| CPU of the process, s | 52.3, 51.4, 51.6 | 30.5, 33.9, 37.6 |
| Of that, loading | 17.0, 16.8, 16.4 | 7.5, 7.8, 8.5 |
| Replaying | 14.2, 13.7, 13.9 | 8.2, 9.2, 9.5 |
| Starting and compiling | 11.0, 10.6, 11.1 | 8.9, 10.0, 10.8 |

## The limits at full size

Extrapolated from these runs, for 8 cores and 20 minutes at 25,000 payments/s, which are 35M indexed changes.

| Resource | Work | Time |
|---|---|--:|
| Disk | About 18 GiB at 0.83 GB/s, this machine's rate with eight readers | 23 s |
| CPU of the load | 150 s. Reading, verifying and copying the bytes are an eighth of that, and looking up keys two thirds | 19 s |
| CPU of the replay | 170 s, at 4.7 µs per change | 21 s |
| Network | 66 bytes per change after compression, so 2.3 GB at 70 MB/s | 33 s |

Loading now needs less time than the disk. Loads and replays overlap, but share the cores, so **expect 45 to 50 s after that outage: the goal of 30 s is missed**, and the network alone exceeds it.
After an outage of a few minutes, the disk and the start leave about 30 s. The files are still about as large as the index: 5% larger at scale 0.1, and by the same ratio 6% smaller than the 19 GiB.

## Not built

| Option | Gain | Why not |
|---|---|---|
| One file of keys for all parts | By the profile, two thirds of the load's CPU, and about a fifth of the bytes | Parts are written at different times, and ids are reused. Old keys would have to outlive their erasure, and one damaged file would void all others |
| An image of the whole index | The same | A reader that pins all parts for minutes keeps gigabytes of old versions, and the disk must hold two images |
| Replaying before the part's first publication, without versions | 4.06 instead of 4.71 µs per change | About 3 s of 45, for a second way to catch up. The rest of that profile is flat |
| Packed keys in log pages | 54 instead of 66 bytes per change | The node would unpack them again on cores that are already the limit |
| A higher compression level | 65 bytes at levels 2 and 3 | Random keys are most of the bytes |

## Late checks in `index-loss`

Single runs on six nodes of one core, on a busy machine, with under 0.4% of steal. All but the first had their data in memory, which excludes the shared disk.

| Run | Timely checks | Where the late ones were |
|---|--:|---|
| Index beside replicas, 5,000/s, started with a negative nice value | 99.22%; 99.13% | Single seconds in every phase. In the second run, the worst one after the restart had safepoints of 306 and 172 ms: [a bug](bugs/negative-nice-starves-safepoints.md) |
| The same with that fixed, and a normal nice value | 97.67% | No safepoint above 30 ms under the payments. Most came in the 8 s after the kill, when the two other index nodes had no idle time and also collected garbage. After the restart, 300 came with collections, and 766 in one second |
| `production` on dedicated index nodes, 3,000/s | 100% | None. The index was ready 13 s after the node listened, and the run ended 5 s later |

So the returning index itself delayed no check in these runs, but survivors with one full core have no room for a collection. **The stall of about 130 ms, 3 s after the launch, is not traced.** The first run had a similar one after 5 s.
It also delayed commits, and the run without a returning replica had none. Wrong guess: that the survivors load the classes of repair then. They load about 20.

## Memory limits

A declaration above `index.memory.size` was tried on every index node in turn, and each dropped its working index first. Now one failure stops the others for an hour, also while that node is down.
They do not compare their limits, so a node with more memory waits too.

Property indexes share `property_index.memory.size`. The first version dropped an index as soon as the sum exceeded it. That also hit indexes for which the same schema change was making room, because a schema reaches the shards one by one.
Builds now pause at the limit, and nothing is dropped for 2 s after a change.
