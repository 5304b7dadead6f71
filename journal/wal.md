# The shared WAL and the files beside it

## Problem

Each write waits for two sequential commits, so the WAL's sync latency counts twice. In the benchmark, six nodes share
one disk, and each also writes segments and snapshots. A large sync of those can queue in front of a WAL write.

## Measurement

Six threads each overwrite their own pre-written file with 16 KiB and `fdatasync`, in a closed loop. Optionally six more
each append 48 MB/s to a growing file. 8-core VM, ext4, three alternating runs of 3 s; ranges over the runs, in ms.

| WAL | Large files | p50 | p99 | p99.9 | max |
|---|---|--:|--:|--:|--:|
| Direct I/O | none | 0.41-0.49 | 0.8-1.5 | 1.5-2.7 | 3.7-4.0 |
| Page cache | none | 0.44-0.47 | 0.9-1.4 | 1.4-2.8 | 4.1-4.6 |
| Direct I/O | synced each 2 MiB | 0.39-0.44 | 6.0-6.9 | 8.4-8.9 | 9.7-10.2 |
| Direct I/O | synced each 16 MiB (two runs) | 0.41-0.43 | 1.1-1.2 | 40-44 | 57-58 |
| Direct I/O | synced each 64 MiB (two runs) | 0.41-0.44 | 0.9-1.2 | 2.8-3.5 | 183-219 |

A closed loop hides long stalls in its percentiles, so the maximum is the figure to read. It grows with the sync
interval. Segments, checkpoints and copied snapshots are therefore all synced each 2 MiB.

A wrong guess: direct I/O was expected to lower the latency, and does not measurably. It stays because the WAL is never
read while the node runs, so its pages would only displace snapshot pages.

## Decisions

- **A frame per group commit, padded to a block.** Packing frames would rewrite the last block, and a torn write could
  then damage acknowledged data. An atomic frame also makes it safe to append an uncommitted tail again: its first
  entry supersedes the rest, so a crash between two of its records would otherwise lose acknowledged entries.
- **Loops hand over references.** The one copy and the checksum run on the WAL thread.
- **Recovery starts a new incarnation.** It has to rewrite what it read in any case. Putting the incarnation in each
  frame then also invalidates all old and torn frames, and no file needs a header or a truncation.
- **The witness is a `pwrite`, not a mapping.** One system call beside a 400 µs sync is negligible, and a kill cannot
  leave it half updated.
- **The witness names only the WAL position.** The WAL names each shard's commit point, so a missing or old segment or
  snapshot shows as a gap. No list of files has to be kept current.

## Shared WAL against one fsync per shard

Commit `02b8d4c` has the other design, and `a50db51` removes it. With `-Draftgraph.experiment.wal_per_shard=true`, each
replica has a pre-written file and a thread of its own, which does unpaced group commits with direct I/O. Only the write path
exists: no recovery and no witness. A loop still learns of durability in the order of its submissions. The commit
has one Error Prone warning, so build it without `-Werror`.

The method is in [timed-batching.md](timed-batching.md): 32 replicas per node, one disk, three alternating windows.
Costs are per offered payment, so they are understated under overload.

| Payments/s | WAL | Write p50, ms | Write p99, ms | CPU, µs | Fsyncs | KiB written |
|--:|---|---|---|---|---|---|
| 1,000 | Shared | 8.0, 3.8, 3.0 | 26, 10, 8 | 3,268, 3,000, 2,960 | 2.6-4.8 | 13-23 |
| | Per shard | 7.3, 3.6, 3.0 | 34, 10, 8 | 3,078, 3,378, 2,999 | 5.6-5.9 | 38-40 |
| 9,000 | Shared | 10.9, 10.5, 10.2 | 22, 20, 21 | 556, 501, 494 | 0.22-0.24 | 2.7-3.5 |
| | Per shard | 73, 59, 53 | 1,810, 2,507, timeout | 624, 645, 635 | 1.9 | 11-12 |
| 14,000 | Shared | 12.9, 18.0, 13.9 | 31, 2,134, 29 | 383, 387, 376 | 0.14 | 2.6-3.0 |
| | Per shard | 719, 149, 74 | Timeouts | Overloaded | 1.0-1.4 | 6-9 |

The shared WAL stays. At 9,000/s the 16,700 fsyncs a second of separate files saturate the cores. Their one possible
advantage, that a write never waits for another shard's sync, was not measurable at low load. Several disks per node,
paced syncs per shard and `io_uring` were not tried.
