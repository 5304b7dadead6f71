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
