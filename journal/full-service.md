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
share. **The target of 10 s is missed.** [A warm start](warm-start.md) continues this.

## The time by cause

One replica of 9.4M edges that missed 940,000 writes (172 MB), on 2 cores of a VM, in one profiled run: full service after 4.9 s. The limits
are estimates: 1.2 GB/s of disk, 10 Gbit/s of network, and 0.7 to 3.7 ms for the first touch of each MB, from [earlier measurements](repair.md).

| Phase | Elapsed, s | Hardware limit, s |
|---|--:|--:|
| The JVM, classes and the WAL, until the node listens | 1.3 | 0.2, for an empty JVM |
| Reading the snapshot of 0.75 GB; this VM evicts idle page cache | 1.4 | 0.6 for the disk, 0.5 to 2.8 for first touches; none if cached |
| Copying and applying the log | 2.1 | 0.14 each for network and disk, 0.1 to 0.6 for first touches |

| CPU in the first 5 s, of 10 s available | s |
|---|--:|
| Compiling | 2.9 |
| The loops without applying: receiving, probes, live requests, in cold code | 1.3 |
| Inserting into the delta, and outcomes | 1.2 |
| Starting, and loading classes | 1.0 |
| Decoding | 0.7 |
| Verifying the snapshot, writing segments, collecting, and the rest | 1.1 |

Only decoding and inserting follow the missed changes: 1.9 s of 8.2 s. **The ready-to-read delta was therefore not built.** It would replace those by receiving and verifying twice the
bytes, from one source, and the freeze would add a layer to that source's reads while it carries a failed rack's load. The start and the snapshot alone take 2.7 s
of the 3 s. Applying one shard on several threads gains nothing on cores that are already busy; replicas already load in parallel, and ranges are decoded in parallel during
the transfer. Under load the largest part of full service was the wait for leadership, [now 14 to 17 s instead of 44 to 50](warm-start.md).

Reading a snapshot faster was tried on 4 cores, with two such logs after it. Launch until open, with the snapshot evicted, alternating:

| Variant | s |
|---|--:|
| As it is: the whole file, unless all of it is cached | 4.1, 5.3, 5.7 |
| Only the chunks that are not cached (removed) | 4.0, 4.3, 4.2 |
| Ranges of 32 MiB on four threads (not committed) | 4.5, 4.4, 4.7 |

With the second variant, and the heap touched from the launch on, `bench repair` on 2 cores opened the replica after 4.3, 5.9, 5.3, 4.7 and 3.5 s, against 3.7 and 1.9 s.
Both were undone together, probably on a wrong guess: afterwards the time followed the replica's own log of the import, which differs between runs.

| Alternating | Own entries after the snapshot | Open, s | Full service, s |
|---|--:|--:|--:|
| With the warm start | 812 | 5.2 | 8.2 |
| Before it | 447 | 4.0 | 5.9 |
| With it | 54 | 2.5 | 4.7 |

These replicas took no leadership. **No gain shows for them, and the target of 3 s is missed.**

## A rack at full size

`bec9357b` on 30 machines with 600M edges, one run. Ten nodes were down for 20 minutes at 50,000 payments/s, and returned under about 44,000, because a generator's
machine had been lost. They copied 9.3 GB, which expanded to about 2.5 GB of log per node. Leaders sent 29% of it.

| Seconds after the launch | Nine nodes | The slowest node | Limit of these machines, estimated |
|---|--:|--:|---|
| Listening | About 1.5 | | |
| All replicas open: snapshots verified, own logs applied | 11-17 | 26 | 2 to 4 s to read and checksum 6.5 GB |
| All repaired | 25-35 | 52 | 5 to 13 s for 0.93 GB at 69 to 216 MB/s; 5 s to apply 7M payments on three cores |
| Warm | 29-42 | 66 | |

The rack led 18 shards after 37 s, of its usual 21 or 22, and its lag was gone after 50 s. **The target of 30 s is missed.** Opening and repair overlap, and share
four cores with the compiler and the network's tunnel. For 30 s, 16 to 18% of the checks were late, against 2 to 7% just before.

## Opening at once, and what remains

A replica now [opens before its snapshot is read](page-cache.md#opening-before-the-snapshot-is-read). Before that change, one node with four replicas of 3M edges, which missed 400,000 writes each, was profiled on
three cores at 5,000 payments/s. It was open after 6.7 s, current after 8.0 s and in full service after 11.7 s.

| CPU in the first 9 s, of 27 s available | s |
|---|--:|
| Compiling | 6.9 |
| Its own log: applying and decoding | 4.1 |
| The missed log: applying and decoding | About 4.4 |
| The loops otherwise: receiving, and live messages | 4.7 |
| Starting, a checkpoint, files and the rest | 4.1 |

A ready-to-read delta from peers would remove at most the 4.4 s, which is 18%, and would add receiving twice the bytes. **It was again not built.** Repair and replay share everything else, so at this size
even a free copy would be about 1.2 times as fast as replay until full service, not 3 times.

`bench repair --profile smoke --nodes 3 --shards 4 --cores 3 --scale 0.006 --missed-writes 200000 --rate 5000 --scenario node --cold-cache`, once, while other benchmarks used the disk:

| Method | Open, s | Current, s | Full service, s | Leaders' bytes | Live p99 ratio |
|---|--:|--:|--:|--:|--:|
| All peers | 4.7 | 5.5 | 10.9 | 10% | 53, of writes; not traced |
| Replay | 3.8 | 4.7 | 11.0 | 100% | 1.7 |

**The targets are missed.** Half of that time is the [wait until the node is warm](warm-start.md), after it is current. An estimate for a full-size node, from these rates: 15 s of CPU for compiling, 33 s for 30M halves
of its own and the missed log, 10 s for reading its snapshots where first touches are slow, and 17 s for the start, the network and live messages. That is 25 s on three free cores of this machine, and the fleet's cores are slower.
Reaching 30 s there needs compiled code that survives a restart, or deltas that are stored and copied ready to read; the transfer is not the limit.

Two causes of a high share of leaders were fixed, and not measured at full size: [a follower that connects late](bugs/late-follower-leaves-repair-to-leader.md), and [one slow reply](bugs/one-slow-reply-excludes-repair-source.md).
