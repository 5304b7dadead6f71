# Repair: what to copy, from whom, and what limits it

## Problem

A replica of 9.4M edges that missed 940,000 writes should be back in 3 s, five times faster than by entry replay, with
live p99 at most 1.5 times steady and at most 25% of the bytes from the leader. The first design, below, met only
the last target. [The second](#the-second-design-apply-on-demand) and [the third](#the-third-design-whole-ranges) follow it,
and then [a profile of the third](#a-profile-of-the-third-design).

## Design

- **Ranges of entries, not whole segment files.** The first design copied sealed segments by byte offset and applied
  them afterwards. Asking by index overlaps transfer and apply, covers the open segment, needs no identical cuts, and
  leaves no transfer state: what is applied is in the replica's own segments. The source still sends stored bytes.
- **Snapshot progress is implicit** in the chunk checksums. TigerBeetle's state sync (`docs/internals/sync.md`) also
  derives progress from the disk, and explains why a syncing replica must not acknowledge. Ra abandons a received
  snapshot after a timeout; we wanted to keep its chunks. Kudu's release notes report much faster tablet copies from
  parallel downloads.
- **Old segments are set aside, not deleted,** when a snapshot is installed, so that backfill copies only the gap.

## The three methods

`raftgraph bench repair --nodes 3 --shards 1 --cores 2 --consumers 5` on one 8-core VM: 9.4M edges and 937,500 missed
writes (about 365 MB of log). Each trial adds its writes to the shard. The methods ran one after another, not
alternately, and replay ran last, on the most data. No run had a violation or a divergent digest.

| Live payments/s | Method | Open to current, s | Launch to current, s | Leader's bytes | Check p99 before, during, ms |
|--:|---|--:|--:|--:|---|
| 1,000 | All peers, with a 1.2 GB snapshot | 8.8 | 16.8 | under 1% | 7.3, 11.0 |
| 1,000 | All peers | 7.7 | 19.0 | 1% | 4.3, 9.0 |
| 1,000 | All peers | 3.8 | 12.5 | 1% | 4.0, 6.1 |
| 1,000 | Replay | 3.6 | 13.9 | 100% | 6.1, 9.7 |
| 1,000 | Replay | 6.4 | 23.7 | 100% | 8.2, 8.8 |
| 1,000 | Replay | 4.6 | 23.1 | 100% | 3.6, 8.8 |
| 2,000 | All peers | 6.7 | 24.0 | under 1% | cold, 24 |
| 2,000 | Leader only | 6.5 | 27.3 | 100% | 17, 33 |
| 2,000 | Replay | 10.2 | 39.1 | 100% | cold, 1,729 |

The last three rows are from an earlier build. Their baseline followed a 6 s warm-up, which once gave a p99 ratio of
0.27: the JVMs were still compiling. The benchmark now takes its baseline after 20 s at the full rate.

**Apply is the limit, not transfer.** Applying took 74-80% of a repair from segments, at 65-120 MB/s on one core. A
snapshot was copied, verified and mapped at 290 MB/s. Hence the weight of 4 for a log byte in the plan. Replay applies
the same entries, so pulling them is no faster. What pulling gains is that the leader sends almost nothing.

A restarted node spent another 8-18 s on applying its own log since its last snapshot.

Not tried: applying one shard on several threads. It could reach the target for a single replica, but a returning node
or rack already uses all its cores. Checkpointing more often for an absent replica would load the surviving nodes when
they have the least to spare.

## A snapshot before the local log (removed)

With `repair.at_start`, a node copies a peer's newer snapshot instead of applying its own log first. Six replicas of
300,000 edges that each missed 60,000 writes, `checkpoint.log.size=24MiB`, alternating; launch to current:

| `repair.at_start` | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| true | 9.3 s | 13.9 s | 9.5 s |
| false | 11.0 s | 9.7 s | 15.6 s |

The difference is within the noise at this size, and it was not measured at full size. It stayed on because it only
removed work: the first row of the table above applied its log for 4 s and then replaced the result. The first version
never triggered, because it asked its peers before any connection was open. Commit `c2870bc` removed it.

## Live latency: leadership, not the transfer

In those six runs, live p99 was 7-39 times steady. The node took back the leadership of its first repaired shards while
its cores were still busy and its code not yet compiled.

| Leadership returns | p99 during repair over steady |
|---|---|
| As soon as the replica is current | 29, 39, 7.5 |
| When its event loop has nothing to load or repair | 20, 19, 1.2 |
| Not in the first 40 s (an experiment) | 1.8, 1.5, 1.1 |

A node now waits until none of its loops loads or repairs; that variant itself was not measured. The benchmark's window
ends when the replicas are current, so it does not show what the later return of leadership costs.

The sending budget also starts from a sixteenth of `repair.rate`. Its effect was not measured by itself.

## The second design: apply on demand

Unless noted, figures are single runs on 8-core VMs, where the first touch of memory costs 3 to 5 s per GB.

| Option | Verdict |
|---|---|
| Apply one shard on all cores | At most 3 times faster on 4 cores, and no gain for a node with six replicas. Not built |
| Peers keep a fresh snapshot | 1.2 GB instead of 350 MB: installing one took 4.0 s, and the survivors would write it. Not built |
| Copy the delta's memory | It holds absolute addresses, is as large as the log, and the log must still be copied. Not built |
| Rejoin Raft first and apply later | Restores redundancy, but the replica could answer nothing. Not built |
| **Partition mutations by vertex, and apply a partition when it is read** | Chosen: decoding is parallel, and the rest leaves the critical path |

A mutation touches only its own vertex, and the store already applied its queue before a read, so the backlog needed no new
rule for readers. It moves work and does not remove it: applying still costs about 0.6 µs per mutation afterwards.
The benchmark reports that time as `backlog_ms`, and includes it in the window of the live p99.

A node with 32 replicas of 470,000 edges on 4 cores, 3.5 GB of its own log (uncompressed) and 1.2 GB missed, without live load:

| Version | Launch to current, s | What the profile showed |
|---|--:|---|
| First backlog | 41, 35 | Repair steps queued behind 32 loads in one pool; backlogs and checkpoints of finished loops took the CPU; each new label sent 8 ranges down the slow path; the collector used 13 s of CPU in a 512 MB heap |
| Those four fixed together | 26, 27 | Decoding the node's own log |

That log was so long because most shards had no snapshot after the bulk load. The end of an import is now checkpointed.

| Mistake | Effect |
|---|---|
| Each 32 live mutations applied a whole 16 KiB block of the backlog | Five times the intended work |
| The owner thread walked the payload again for outcomes and outboxes | A cache miss per record, because another core had decoded it. A compact buffer removed that from the profile, but the elapsed time did not change |
| A limit of 768 MB for the backlog | Reached after a long local log: the repair took 2.2 to 2.9 s instead of 1.6 to 1.8 s |
| The plan compared bytes | An empty node applied a compressed import instead of copying a snapshot. It now also counts changes |

## The disk

WAL syncs of 16 KiB every millisecond, beside eight writers, on the 32-core machine's disk (a script, 1.2 s per row):

| Writers | MB/s | WAL sync p50, p90, p99, ms |
|---|--:|---|
| None | | 0.2, 0.3, 0.4 |
| Each syncs 2 MiB at will | 852 | 0.3, 9.1, 10.5 |
| **2 MiB, one sync at a time** | 1,169 | 0.6, 1.0, 1.9 |
| 512 KiB, one at a time | 695 | 0.4, 0.6, 0.8 |
| 512 KiB with `sync_file_range`, one at a time | 901 | 0.5, 0.6, 0.9 |

On a VM, `dd` wrote 203 MB/s into a new page cache and 1.8 GB/s with direct I/O, so copied segments use direct I/O.
Neither change was measured by itself in the product.

The sending budget followed only late event loops, which shows no queue in the disk or the network. It now also follows
commit latency.

## Compression

Zstandard level 1 shrinks a log of payments 2.9 times and a snapshot 1.6 times. An empty node on one VM copied six shards from
two nodes on another, without live load, alternating; the link carried 160 to 190 MB/s per connection and about 270 in all:

| `repair.compression` | Sent, MB | Launch to current, s |
|---|--:|--:|
| `none` | 783 | 5.4, 5.0, 4.8 |
| `other_hosts` | 467 | 5.2, 5.5, 5.5 |

It saved no time there. It is on between hosts all the same, because a loaded source sends at its lowest rate, which counts
compressed bytes. That case was not measured.

## Tried without a gain

Six replicas that missed 1.5 GB, on 4 cores, one run each without and with a profiler; launch to current in s:

| Variant | Time |
|---|--:|
| As built | 8.3, 11.0 |
| Normal priority for the compiler, since 30% of the first 12 s ran interpreted | 9.4, 10.4 |
| Reusing the buffers of prepared entries | 9.1, 11.9 |

## Results of the second design

`raftgraph bench repair --nodes 3 --shards 1 --cores 2 --rate 1000 --consumers 5 --scenario replica`, three runs on VMs. The first had
an earlier build, no leader-only trial, and a replay that competed with its backlog; the other two included the buffer reuse above.
No run had a violation or a divergent digest.

| Method | Open to current, s | Launch to current, s | Then backlog, s | Leader's bytes | Live p99 ratio |
|---|--:|--:|--:|--:|--:|
| All peers | 2.5, 2.0, 3.2 | 8.6, 6.5, 10.3 | 5.8, 4.3, 6.0 | 7 to 11% | 1.14, 1.72, 1.48 |
| Leader only | 2.7, 4.9 | 7.2, 10.6 | 3.4, 4.0 | 100% | 1.54, 1.17 |
| Replay | 5.8, 3.3, 6.0 | 19.0, 8.2, 14.0 | 3.2, 1.9, 2.2 | 100% | 1.41, 1.32, 1.23 |

The first design took 24.0 s from the launch on the same VM, and its replay 21.8 s. `speedup` now compares the time from the
open, because the restart has its own target; `speedup_from_launch` is the earlier definition.

On the 32-core machine, once each:

| Run | Result |
|---|---|
| `bench repair --nodes 3 --shards 6 --scenario node --method peers`: six full replicas on 4 cores | 11.1 s from the first open, 13.6 s from the launch, then 5.3 s of backlog. Leader's bytes 6%, live p99 1.45 times |
| `bench payments --profile box --rate 50000`: a rack of 64 small replicas | 24.3 s from the launch. The sources' loops went from about 78% to 84% busy |

A rack of full replicas did not fit that machine's disk.

**The limit is the receiver's CPU, not the transfer:** decoding, first touches of memory and compilation, in a flat profile. Repair is
1.6 to 2.4 times faster than replay, and 5 times is missed; replay also gained from the faster store. The node misses
its 10 s, and the replica's 3 s and the p99 were each missed in one run of three.

The timeouts after a rack's return on 15 machines (`fleet.md`) began when the nodes became ready, not during the transfer. The
delay of leadership applied only above 2,000 changes per second on a loop, and those loops had about 950. That is an inference from
the code and the timeline; it was not reproduced.

## The third design: whole ranges

All figures here are from 32-core machines with 4 pinned cores per node. They are faster than the VMs above, so compare only within this section.

### Roofline

Estimates for one replica: 940,000 writes, 1.9M changes, 181 MB of packed log.

| Resource | Time |
|---|--:|
| Disk at 1.2 GB/s | 0.15 s |
| The follower's budget, which starts at 256 MiB/s and grows by a quarter per 50 ms | 0.35 s |
| Decoding at 150 ns per change, and first touches of 250 MB, on 4 cores | 0.2 s |
| Partitioning at 70 ns per change, on one loop | 0.13 s |

### Where the time went

A profile of a node with six replicas, 450,000 writes of its own log and 940,000 missed writes each, showed 5 µs of CPU per write:

| Part | Share | Change |
|---|--:|---|
| The compiler | 18% | A [class archive](restart.md#a-class-archive) removes the work for class loading |
| Interpreted and first-tier code, within the other rows | 13% | Less code per entry; recovery verifies segments at a low priority |
| Outcomes and outboxes on the owner's thread | 10% | One summary per link and run; outcomes are appended in bulk and indexed with the backlog |
| Buffers of prepared entries, and collection | 10% | The buffers are reused |
| Decoding records into objects, and encoding them again | 3% | A range stays encoded, and one task verifies and decodes it |
| Reading the mount table for each direct write | 1.4% | Cached per directory |

That node, with graphs of only 1M edges, a log that is not packed, and no live load. Single runs, in this order; the changes
in the second row were not measured apart:

| Version | Launch to ready, s | CPU, s |
|---|--:|--:|
| Before | 9.7 | 35 |
| Whole ranges, with deferred outboxes | 6.8 | 24 |
| With the class archive too | 5.2 | 19 |
| The same under a profiler | 8.6 | 31 |

Indexing outcomes later moves about 0.1 s per replica into `backlog_ms`. It saves work only for outcomes that expire first.

| Not built | Reason |
|---|---|
| A backlog of offsets into the segments | Decoding would only move past the end of the measurement, and make each first read slower |
| A pool for received ranges | Segments and deferred outboxes share them, so it needs reference counts |

Wrong guess: that loading the target addresses of 32 mutations together would remove the cost of partitioning. Its share went from 6% to 7% of a smaller total.

### Results

`raftgraph bench repair --nodes 3 --shards 1 --rate 1000 --consumers 5 --scenario replica`, commits alternating. Replay ran second in
each run of 4541631, on 10% more data. That commit also packs entries, which halves the log.

| | Open to current, s | Launch to current, s | Then backlog, s | Leader's bytes | Live p99 ratio |
|---|--:|--:|--:|--:|--:|
| a5360a3, all peers | 1.64, 1.13, 1.19 | 4.8, 3.9, 4.4 | 2.7, 2.8, 3.6 | 5 to 12% | 1.88, 1.90, 1.91 |
| 4541631, all peers | 0.70, 0.85, 0.71 | 2.9, 3.0, 3.1 | 3.0, 3.9, 4.0 | 9 to 14% | 1.44, 1.56, 1.43 |
| 4541631, replay | 2.58, 2.97, 3.16 | 5.2, 5.4, 5.8 | 1.9, 2.4, 2.9 | 100% | 1.54, 1.70, 1.31 |

Repair is 3.7, 3.5 and 4.4 times faster than replay; **5 times is missed**. Most of the better p99 ratio is a worse baseline: write
p99 before the launch rose from 2.0-2.6 to 2.8-3.4 ms, and during the repair it fell only from 3.9-4.8 to 4.0-4.1 ms.

Once each, at 5,000 payments/s, with `--shards 6 --method peers --consumers 5 --set checkpoint.rate=400MiB`:

| Run | Open to current | Launch to current | Leader's bytes | p99 ratio of writes, checks |
|---|--:|--:|--:|--:|
| `--nodes 6 --scenario rack --set log.retention.size=512MiB`: two nodes with three full replicas each | 4.4 s | 5.9 s | 10% | 1.90, 0.92 |
| `--nodes 3 --scenario node --scale 0.02 --idle-time 6s`: six replicas, with **a fifth** of the edges and missed writes | 1.9 s | 4.6 s | 11% | 1.82, 1.72 |

Both miss the p99 target. All nodes share one disk there. Direct writes are no longer synced every 2 MiB, and the effect of that
on WAL latency was not measured. A node with six full replicas, with the rack's settings, took 6.3 s from opening and 8.5 s from launch,
with 9% of the bytes from leaders and a p99 ratio of 1.66. No run had a violation or a divergent digest.

**For a node, the limit is still the receiver's CPU.** For one replica, the estimates make the sending budget the largest part;
that run was not profiled. A higher initial rate was not tried, because live latency has no slack.

## A profile of the third design

The experiments restored a saved data directory for each trial, with temporary timers, on the 32-core machine. They are single
trials on a noisy host: the unchanged code took 0.73 to 1.0 s from open to current, and once 2.0 s.

### The sending budget was not the limit

Wrong guess: the ramp. With the budget held at 1 GiB/s, a replica took 0.98 s against 1.00 s. The receiver's four cores are the limit.
Its CPU time for 180 MB, from the last profile:

| Part | ms |
|---|--:|
| The compilers | 870 |
| First touches of about 100 huge pages for the backlog and the outcomes | About 740, estimated |
| Decoding | 510 |
| The shard's loop: receiving, accepting, and live messages | 460 |
| Writing segments | 160 |

The profiler shows only 200 ms for those page faults, probably because it gets no timer signals while the host maps a page. A script
measured 3.7 ms per MB in huge pages, and 0.65 ms in small ones, which were probably still mapped by the host.

| Change, in this order | Open to current, s | Its own effect | Kept |
|---|--:|---|---|
| Background threads sort mutations into 256 partitions instead of 1,024 on the loop; outcome buffers are reused; the class archive's training includes a repair | 0.75, 0.87 | Partitioning on the loop: from 110-180 to 45 ms, for 35 ms of sorting | Yes |
| The arrays of ranges are reused. That needed no reference counts, because they become free in log order | 0.68, 0.81, 1.26 | Removes 40-90 ms of heap growth from the loop | Yes |
| The dictionary of a packed entry is reused | 0.67, 0.75 | Building it had taken a tenth of a node's decoding | Yes |
| One thread, not all, faults in a missing huge page | 0.78, 0.85 | None measured | Yes |
| Windows of 32 to 64 requests | 0.78 to 1.04 | More threads meet cold code at once | No |
| Chunks of 1 MiB | 0.80 | | No |
| Decoding at normal priority; compilers at normal or lower priority; fewer compilers; the first tier only | 0.79 to 1.03 | | No |
| Paced loops on the receiver, as on a busy node | 0.75, 0.93 | | No |
| Small pages for all native memory | 0.63, 0.73 against 0.92, 0.89, alternating | | No: the delta reuses the backlog's blocks and needs huge pages, and the gain probably needs fragmented free memory |

Small pages for the backlog alone are the most promising untried change. Faulting in memory before the replica opens was not built:
it would mostly move the work out of the measured interval.

### What delays live writes

| Cause, from timers around file operations and loop cycles | Change |
|---|---|
| WAL writes of the other nodes took 1.2 ms behind each direct write of 2 MiB | 512 KiB. With 256 KiB no slow write remained in one trial, but the writer was busy for 480 instead of 390 ms |
| Recovery read its uncached WAL with 8 MiB of read-ahead, which delayed their WAL writes by up to 4 ms | Direct reads of 256 KiB. They take 50 ms longer for a full WAL, so segments are now verified meanwhile |
| Loop cycles of 2 to 5 ms on the other nodes, for 0.3 s after the follower returns | None |
| A third WAL on the shared disk, which the baseline lacks | None |
| The returning node's checkpoint, which starts when its backlog ends | None |

### Results

`raftgraph bench repair --nodes 3 --shards 1 --rate 1000 --consumers 5 --scenario replica --method peers,replay` on an otherwise idle 32-core
machine, commits alternating; the earlier commit ran only `peers`. The later one also has a faster store. No run had a violation.

| | Open to current, s | Launch to current, s | Then backlog, s | Write p99 before, ms | During, ms | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| ccd0378, all peers | 0.73, 0.71, 0.71 | 3.2, 3.1, 2.9 | 4.8, 5.1, 4.8 | 1.8, 2.7, 3.2 | 3.6, 3.7, 4.5 | 1.96, 1.41, 1.61 |
| c04eb4b, all peers | 0.67, 1.15, 1.12 | 2.9, 2.2, 2.1 | 2.9, 1.7, 1.6 | 2.2, 2.2, 1.9 | 4.8, 4.5, 7.1 | 2.19, 2.03, 3.76 |
| c04eb4b, replay | 2.30, 2.23, 2.48 | 3.8, 3.7, 3.9 | 0.6, 0.6, 0.5 | 1.8, 2.0, 2.0 | 3.8, 3.2, 4.2 | 2.07, 1.73, 2.28 |

The ratio is the worse of writes and checks. Leaders sent 11 to 13% of the bytes.

**Both targets are missed by more than before.** Repair is 3.4, 1.9 and 2.2 times faster than replay. Replay became faster too, and in the
last two runs the replica opened after 1.0 instead of 2.3 s. Probably its smaller checkpoint had finished before the kill, so that
it had no log of its own to warm up on. The p99 window is half as long, so each stall counts twice; whether that explains the
whole rise was not determined. Copying from the leader only, and a rack, were not measured again.

One more run with timers, on the other machine, had a ratio of 2.12: write p99 rose from 1.4 to 2.9 ms. In its window of 4 s, 40 slow
writes decide that. Of those above 1.5 times the baseline, 13 came with the first repair requests, only a few during the transfer, and 28
between 0.2 and 0.4 s after the follower rejoined. Checks and another node's loop cycles were slow at those moments too, so the disk is not
the cause. Probably the other JVMs recompile for the third replica; replay shows similar ratios.

Wrong guess: that a starting node's deletion of a superseded snapshot delays the WAL. With 100 ms between the truncations, which that run
had too, the ratios were 1.62 and 1.52, and without 1.57 and 1.36, alternating. The pause was not kept. Direct writes of 256 KiB gave 1.42 and 1.64.

A run with six full replicas was stopped by a time limit before its report. By its log, they were repaired 5.0 s after the first
opened. Six replicas of only 500,000 edges that missed 1.1 GB, at 5,000 payments/s and without checkpoints, took 5.1 s, and 6.3 s under a
profiler, with p99 ratios of 1.34 and 1.32 against the 3 s before.

A second run with six full replicas, on b46ab5e with `--idle-time 15s`, took 7.6 s from the first open and 11.2 s from the launch, with a p99
ratio of 1.66. That is slower than the 6.3 and 8.5 s of the third design, which had twice the pause for checkpoints before the kill. The
time limit ended this run during the comparison of digests, so it has no count of violations and no restart time.

### A saturated source

Reads queue on a busy loop before commits do, so a source now also halves its rate while a loop uses over 85% of its CPU. That was not
measured by itself. In one passing run of `bench payments --profile box --rate 80000 --scale 0.01 --duration 70s --warm-up 15s`, a
source sent 236 MB in 5.6 s, with a limit mostly between 53 and 92 MiB/s. The rack was current after 8.7 s, but check p99.9 stayed at
26 to 52 ms, against about 18 ms before, until 22 s after the restart. So the transfer does not explain the later part of that period.

| That source, CPU seconds in 5 s | Loops | Reading for the repair | `io` threads |
|---|--:|--:|--:|
| Rack down | 14.4 | 0.02 | 0.24 |
| During the transfer | 15.6 | 0.43 | 0.24 |
| 5 s after its end | 15.4 | 0.05 | 0.51 |

Most of the loops' rise stays after the transfer, so it belongs to the returned replicas. Sending costs under 3% of the node, and
sending files without copies was therefore not built.

## Concurrent backfill

The minority run of seed 4710 exceeded the backfill timeout. It looked like a stall, but a trace showed 1,023 segments of
14 groups arriving one at a time on one loop, about 330 ms each: round trips and syncs bounded the rate, not
`repair.backfill.rate`. A loop now restores segments of up to four shards at once. The old queue also admitted a shard
only after all others had finished, so a long backfill delayed the replacement of a damaged segment; now every pass
admits it. The segments of one shard are still copied sequentially.
With the same faults, the backfill ends at 169 s of simulated time; before, it was unfinished at 373 s. Real disks were not measured.

Two moves of one shard with up to 1,610 segments later exceeded that timeout again, at 0.25 s per segment. A segment took eight background tasks in
series, and each waits in its pool's queue. Joining only the close to the adoption was not enough. The first write now also creates the file, and the last adopts and closes it,
which leaves five, and both seeds pass. Copying several segments into one file was rejected, because retention deletes whole files.
