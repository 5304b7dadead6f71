# Restart: where the seconds went

A node with six full replicas should serve 5 s after its launch. One replica took 8 to 18 s, which was blamed on applying
the local log. That was half of it; see [the backlog](repair.md#the-second-design-apply-on-demand).

## The heap

On the VMs, 16 to 20 s passed before `main()`: the JVM committed and touched its whole heap. These machines return free
memory to their host within seconds, and touching it again costs 3 to 5 s per GB (0.7 s if it was just freed).
`java -version` on four cores of the 32-core machine:

| Initial heap | Time, s |
|---|--:|
| 4 GB, touched | 4.5 |
| 4 GB, only committed | 2.4 |
| 1 GB, touched | 1.1 |
| 256 MB, only committed | 0.2 |

Not touching the heap had caused stalls of the event loops (`batching.md`). So the node starts small, keeps a soft limit of 1 GB
while it catches up, and then grows the heap from a thread of low priority. A limit of 512 MB cost more in collections than
it saved. Under a saturating load on two cores, that thread needed 17 s.

## Class loading

An empty node on four cores, until it serves, two runs each:

| Variant | s |
|---|--:|
| Plain | 2.3, 2.1 |
| `-XX:AOTCache` | 2.0, 2.1 |
| A dynamic CDS archive | 1.8, 1.7 |

Wrong guess: the AOT cache. With ZGC, JDK 25 archives no heap objects and links no classes in advance. Neither archive was
used at first, because 0.4 s did not justify a training run for each installation. Method profiles were not tried.
Initializing logging, protobuf and the native libraries on three threads saved about 0.3 s (2.4, 2.3 against 2.1, 2.0).

## Files

Segments are verified for all shards in parallel. A snapshot that the page cache holds is no longer read at start, because
every read verifies its bytes. Neither was measured by itself.

## Result

One node with six replicas of 1.1 to 1.4 GB, each with 160 to 190 MB of log after its snapshot, on four cores of a VM, after
SIGKILL: `/health/ready` after 6.8, 8.3 and 6.2 s. **The target is missed.** About 1.5 s is the JVM, and the rest is decoding 1 GB
of log with code that is not yet compiled. Full replicas with no such log opened 2.5 s after the launch. Normal priority for the
compiler gave 5.9, 6.9 and 6.4 s, and no gain in a repair. More frequent checkpoints would meet the target, but each writes
1.2 GB; an incremental checkpoint was not built.

## A class archive

Rejecting the archive for 0.4 s was a mistake, because an empty node hides half of its gain. On a node with data, class loading
and its compilation take CPU from reading the log. Six replicas with 450,000 writes after each snapshot, on four cores of the
32-core machine, while each also repaired 940,000 writes; one run each, both with [whole ranges](repair.md#the-third-design-whole-ranges):

| | Listening, s | First four replicas open, s | All open, s | Ready, s |
|---|--:|--:|--:|--:|
| Plain | 1.55 | 2.7 | 5.5 | 6.8 |
| Dynamic CDS archive | 0.79 | 2.2 | 3.0 | 5.2 |

That archive came from the same scenario. `raftgraph admin archive-classes` trains on a new temporary cluster instead. It is an explicit
step, because a node should not start other listeners by itself. `bench payments` and `bench repair` run it if the archive is missing.

`bench repair` now ends by killing and launching one node (`final_restart_ms`), without live load:

| Replicas | Launch to current, s |
|---|--:|
| One full replica, after two trials | 2.8, 3.4, 3.1 |
| Three full replicas | 3.9 |
| Six replicas of a fifth of the size | 3.0 |
| Six full replicas, with 973,000 entries after their snapshots | 5.1 |

The target of 5 s is narrowly missed, in one run.

## Reused memory

The loader now [reuses the arrays of its ranges](repair.md#a-profile-of-the-third-design), segments are verified while the WAL is
read, and the class archive's training restarts a node. These were not measured apart.

| Replicas | Launch to current, s |
|---|--:|
| One full replica with 52,000 entries after its snapshot, ccd0378 | 2.5, 2.4, 2.3 |
| The same with 84,000 entries, c04eb4b, alternating with the row above | 2.1, 2.4, 2.3 |
| Six replicas with small snapshots and 1.1 GB of log after them: not in the page cache; cached, under a profiler | 4.1; 3.9 |

Six full replicas were not measured again, so the target remains unconfirmed.
