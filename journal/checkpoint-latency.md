# Checkpoints and latency

## Problem

On `box`, the worst seconds of a run were during checkpoints. Six nodes share one disk, and every core
has a pinned event loop.

## The disk

One process wrote 16 KiB with direct I/O and `fdatasync` in a loop, as the WAL does. Another handled a
file of 128 MiB on the same ext4 file system, mounted with `discard`. Two runs each, on an 8-core VM.

| The other process | Slowest WAL sync, ms | Its CPU, s | Mapped in huge pages |
|---|--:|--:|---|
| Idle (one run) | 2.7 | | |
| Unlinks the file | 30, 27 | 0.01 | |
| Truncates it by 16 MiB at a time | 6.5, 6.2 | 0.02 | |
| Truncates it by 4 MiB at a time | 3.6, 8.7 | 0.03 | |
| Writes 256 KiB at a time, syncs each 2 MiB (as before) | 3.2, 4.4 | 0.18 | No |
| Writes and syncs 256 KiB at a time | 3.7, 3.7 | 0.32 | |
| Writes and syncs 2 MiB at a time | 3.8, 4.2 | 0.65 | Yes |
| The same, over an existing file | 2.1, 7.7 | 0.08 | |

The guess was dirty page writeback. The stall was the deletion of the previous snapshot. Fresh huge
pages cost 10 ms each, probably because this VM returns free memory to its host. Overwriting a
superseded snapshot avoids both, so `SnapshotRecycler` does that. Unmapping also falls from 1.5 ms
to 0.1-0.2 ms.

## The event loops

Deltas, outcomes and hash partitions now come from `BlockPool`, and a background thread faults in its
huge pages. Two profiles of 30 s with checkpoints (17,000 and 20,000 loop samples of 2 ms) had no
sample in a page fault on a loop. The larger had one in `freeze` and none in `install`.

A checkpoint used to pause after each 256 KiB, and not at all within the vertex table or the outcomes.
The pause is now in the output stream.

## The merge

Checksums raised a merge from about 530 to 640-740 ns per edge in `StoreBenchmark`. Copying runs of
records and prefetching the delta brought it back to 480-620, without recycling. The hope was 200. Most
edges are in lists that changed, and a changed long list needs every identity hashed for its index;
writing and checksums take a quarter. By arithmetic, merges take under 2% of a `box` node at 100,000
writes/s.

## End to end

```sh
raftgraph bench payments --profile box --nodes 3 --shards 16 --consumers 75 --scale 0.0125 --rate 4000 \
  --warm-up 60s --duration 90s --scenario steady --set checkpoint.log.size=9MiB \
  --jvm-option=-Xms1500m --jvm-option=-Xmx1500m
```

Median and maximum over seconds, in ms; one run each, with 13 seconds of checkpoints.

| Version | Seconds | Write p99 | Check p99.9 |
|---|---|--:|--:|
| Before | With a checkpoint | 15, 18 | 17, 33 |
| Before | Others | 11, 23 | 15, 37 |
| After, with other changes of the engine | With a checkpoint | 17, 22 | 19, 31 |
| After | Others | 13, 21 | 17, 34 |

So at this load, with snapshots of 60 MB, no gain shows, and a checkpoint still adds 4 ms to write p99.
The likely cause is that three replicas sync 2 MiB parts to one disk at the same time.

## A disk that slows down

A full `box` run of `4a59bace` at 60,000 payments/s failed with write p99 of 78 ms. For 31 consecutive seconds the slowest write took 81 to 246 ms,
while checks were unaffected. That began when leadership returned to the restarted rack, which ends the postponement of checkpoints.

The first guess was the 222 deletions of segments. Deleting 192 MiB in the node's steps delayed a probe's sync by only 3 ms.

The stalls appear without the database. Six processes wrote and synced 2 MiB at a time, at 70 to 90 MB/s each. After about 8 GB the virtual disk fell to
300 to 450 MB/s, and the probe's slowest sync rose from 2-12 ms to 30-100 ms: it queued behind a transfer of every process. When each paused for 19 times
its sync's duration, the probe spent 8 to 23% of the time in syncs of over 8 ms, instead of 36 to 86%.

These phases depend on the host. One of two short `box` runs with `checkpoint.log.size=8MiB` had one (write p99 of 22 to 87 ms for 10 s), and the other had none,
with the fix on or off. So the variants were compared on a model: a temporary build passed the syncs of three nodes through one queue of 150 MB/s, and switched variants every 5 s.
The nodes had 2 cores and checkpointed continuously, at 15,000 and 14,000 payments/s. Write p50 / p99 in ms:

| Sync of a checkpoint | Of a segment | Most time in a checkpoint's syncs | First run | Second run |
|---|---|---|--:|--:|
| 2 MiB (before) | 2 MiB | All | 21.0 / 68 | 9.9 / 64 |
| 2 MiB | 2 MiB | 5% | 11.1 / 43 | |
| 512 KiB after a slow sync | 2 MiB | 5% | 10.1 / 45 | |
| 512 KiB after a slow sync | 256 KiB | 5% | 10.0 / 43 | |
| 512 KiB | 512 KiB | All | | 11.9 / 64 |
| **512 KiB** | **512 KiB** | **10%** | | **10.1 / 27** |

Both halves are needed. Choosing the size by the last sync's duration failed, because each file starts with a large sync on three replicas at once. Segments matter
because the reuse of WAL files syncs all of a node's segments in a row: WAL sync p99 fell from 9.9 to 3.9 ms with the smaller ones.

The pause follows the checkpoint's own sync time, not the WAL's. That needs no baseline latency of the disk. Only a busy node pauses, and the pause shrinks
as a checkpoint or the backlog gets older. The price is that a busy node writes the part of a snapshot that exceeds its recycled file without huge pages,
whose gain was within the noise ([store-cpu.md](store-cpu.md)).
