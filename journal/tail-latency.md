# The late writes and checks of a run with a rack loss

## Problem

A rated run may have 3 s' worth of writes over 25 ms, and 0.3 s' worth of checks over 50 ms. A full `box` run of `7bafe012` at 40,000 `production` payments/s had 5.9 and 1.1 s' worth.
Earlier runs had seconds with a write p50 of over 200 ms after the rack's return, which suggested stalled syncs.

## Method

A temporary build logged each loop cycle over 10 ms with its CPU time, and each WAL sync over 6 ms. The generator summed write latencies per 50 ms. Beside it ran logs of safepoints and collections, a sample of
each thread's CPU and run-queue time per second, and `perf` with CPU samples and the large requests to the block device. Variants alternated by the wall clock within a run, every 150 ms to 3 s.
The machine is a guest with 32 Intel cores, on which other jobs ran at idle priority. All runs are single runs, and none had a violation.

## Where the late requests are

| Cause | Evidence | Late writes, in seconds' worth |
|---|---|--:|
| **The catch-up, without any single stall** | At 45,000/s, write p50 rose from 12 to 17-21 ms for 8 s. The survivors' loops had one cycle of over 12 ms in that time. Their loops used 3.0 of 4 cores, background threads 0.4, and the WAL and the rest 0.3. The loops' wait for a CPU rose from 6 to 12% | 1.6 after an outage of 32 s |
| Stalls of the generator | In the full run, the three seconds with most of the late checks had normal stages on the nodes, or coincided with a profiler's start. `send_delay` reached 202 ms. Later runs had none | 1.3, and 0.9 of checks |
| All WALs stall together for 23 to 43 ms, about once in 40 s | No large write or discard was issued just before most of them, so the host is the likely cause | 0.03 to 0.1 each |
| The kill | 150 ms of raised latency | 0.05 to 0.1, and up to 0.03 of checks |
| The first leaderships | A node that was warm as a follower asked for four shards at once. Its loops then ran cycles of 12 to 22 ms of CPU time for 130 ms | 0.09 |
| Writes that clients sent to the returning node | [A bug](bugs/warm-up-writes-without-read-samples.md) | Not measured alone |

No run had a second with a write p50 over 40 ms, so those of the earlier runs were not reproduced.

## Wrong guesses

- **That checkpoints delay writes.** 35 checkpoints of replicas after the rack's return left write p50 at 9 to 10 ms.
  The three index nodes write 50 to 200 MB/s of checkpoints, and discard as much. With a rack down, write p50 and p99 were 10.7 and 19.5 ms as they are, 10.8 and 21.4 with small and paced syncs, and 10.7 and 19.3 while they were paused.
  Only the discard of a replaced file was changed, to steps of 4 MiB. That follows [an earlier measurement](checkpoint-latency.md), and no gain was measured here.
- **That the index's log pages cost the most**, because they take three quarters of the background CPU time. They already yield. The repair's reads did not.
- That idle priority keeps other jobs off a benchmark's cores. With the kernel's `sched_autogroup_enabled`, it ranks threads only within one terminal session. One run's index nodes waited for a CPU half of the time.

## The catch-up

Mean write latency in ms, and the share of writes over 25 ms. A cell has 7 or 8 windows in the first run and 16 or 17 in the second, and single windows differ by up to 10 ms, so read the cells as directions.

| The survivors, at 45,000/s | | At 48,000/s | |
|---|--:|---|--:|
| As before | 13.1; 1.8% | As before | 16.5; 9.5% |
| No index pages | 13.1; 1.6% | `SCHED_IDLE` for the maintenance pool | 15.0; 4.7% |
| Index pages of 160 KiB | 13.0; 1.9% | The same for the collector, the compiler and the memory thread | 15.2; 4.8% |
| No repair | 11.2; 0.1% | The same for all of them | 14.3; 2.2% |
| Neither | 10.6; 0.1% | Nice 19 for the maintenance pool | 15.0; 3.8% |
| `SCHED_IDLE` for all background threads | 12.3; 0.4% | **A yield before each read of a segment** | **15.0; 3.5%** |

The variants of the second run sent about the same bytes. A node with `LimitNICE=30`, as under the systemd unit, already uses `SCHED_IDLE`; the benchmark's nodes lack that limit.
A thread cannot leave that policy or nice 19 without it, and could then keep a safepoint waiting beside a busy process. So the yield was kept. It is in the file system, for reads of
128 KiB or more by a thread of low priority, which also covers the scrub and the chunks of snapshots.

A slower repair would help too, but the sources already send at their least rate, four times their write rate. Two sources then copy an outage of 120 s in 17 s, and full service is due after 30 s.

## From the launch to full service

In the full run the rack was current after 27 s, and in full service after 41 s.

| Cause | Change |
|---|---|
| The pool loaded all replicas of one loop, then those of the next, and the metadata group after 16 s. For the last 2.4 s only one loop had anything to repair | Each loop has two loads in the pool, and the metadata group is its third at the latest |
| Repairs that ran together often had the same follower as their source, and turned to the leader when its queue grew | A loop prefers two shards with different leaders |
| A node that catches up is slow several times. Each relapse quadrupled its recovery delay, which then ended 1.7 and 3.1 s after it was warm | The slow periods of a cold node are no relapses |
| One shard per 500 ms took 10 s for 21 shards | A step adds half of what the node leads. The first shard is always a step by itself |
| The index's pages yield, so they kept all four maintenance threads runnable, and each read of a repair queued behind them. At 50,000/s the repair copied 127 MB/s, 37% of it from leaders, and the returning node had a core to spare | Those pages have a pool of their own. In a smaller run the returning node was then the limit, and leaders sent 15% |

These were not measured apart. With all but the last, at 50,000/s and full size, an outage of 80 s ended in full service after 31 s, 5.8 s after the rack was current. That took 11.4 s before them, at 40,000/s, when the rack was current after 20 s instead of 25.
No run measured an outage of 120 s with them. **It probably misses the 30 s**, because the returning node's four cores are full:

| Its CPU during the catch-up at 50,000/s | Cores |
|---|--:|
| The loops: inserting the copied changes, and following the shards that are already current | 1.4 to 1.9 |
| Its own log since its snapshots | 0.65 |
| Decoding the copied log | 0.55 |
| Compiling | 1.1, falling to 0.15 |
| Segments, the WAL, the collector and first touches of memory | 0.6 |

Once it is current, following alone takes 1.4 cores, because a node without clients is not paced. Long cycles during the catch-up were not tried.

A slow leader also [keeps a shard whose quorum needs it](bugs/slow-survivor-gives-away-leaderships.md).

## With the shorter cycles

A run at 50,000/s and full size for 200 s, with [the shorter cycles](write-chain.md) and the yields, had 1.7 s' worth of late writes and 0.2 s' worth of late checks. The catch-up caused about 0.6 s.
The largest single cause was now the disk: all WALs stalled for 134, 76, 51, 46 and 43 ms. The first of those, with a rack down, made 20,000 writes and 8,900 checks late, which is 60% of the checks that a full run may have.
The checks were late while one loop of each index node applied the backlog. The nodes issued no discard and at most two large writes in the 20 ms before the three longest stalls.

The index nodes' checkpoints are over half of the large writes, and most of the discards. If the host stalls when it allocates discarded blocks again, overwriting the former files would help, as it did for snapshots. That was not tested.

## Repair against replay

`bench repair --profile smoke --nodes 3 --scenario node --rate 5000 --idle-time 4s`, without a class archive. Two clusters ran at once, on separate cores and one disk. Seconds from the launch:

| Options | Method | All open | Current | Full service | From leaders | Live p99 ratio |
|---|---|--:|--:|--:|--:|--:|
| `--shards 4 --cores 3 --scale 0.006 --missed-writes 200000 --cold-cache` | Files | 5.9 | 7.2 | 16.9 | 6% | 1.3 |
| | Replay | 6.9 | 7.9 | 17.3 | 100% | 1.2 |
| `--shards 16 --cores 4 --scale 0.012 --missed-writes 150000 --schema none --consumers 5` | Files, two runs | 7.8, 8.6 | 8.6, 8.8 | 12.8, 12.6 | 9%, 8% | 1.7, 2.7 |
| | Replay, one run | 9.7 | 10.5 | 15.8 | 100% | 1.3 |

A third run with files [did not end](bugs/repair-benchmark-waits-for-excess-leaderships.md). **Files are 1.0 and 1.2 times as fast as replay, so the target of 3 times is missed.** The source's rate is not the limit: a shard's 35 to 50 MB arrive and are applied in 0.3 to 1 s. Both methods share everything else:

| Phase | First case, s | Second case, s |
|---|--:|--:|
| The JVM and the WAL, until the node listens | About 2 | About 2 |
| Applying its own log, with the missed log of the shards that are open | 4 | 6 |
| The rest of the missed log | 1.3 | 0.2 to 0.8 |
| Compiling the request path until the node is warm, and the steps of leadership | 9.7 | 4 |

The first and last rows alone take 68 and 38% of replay's time. So no way of copying can reach 3 times, even one that costs nothing and replaces the node's own log too.
That needs compiled code that survives a restart, which [this JDK does not keep with ZGC](warm-start.md), and also [a delta that is copied ready to read](full-service.md).
Leading while cold would shorten both methods alike, and [doubles write p99](warm-start.md).
