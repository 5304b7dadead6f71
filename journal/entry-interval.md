# Fewer, larger log entries

## Problem

An entry held one or two changes. Each costs up to six Raft messages, three WAL records, three segment records, and three visits to a shard's cold state.
Profiles of 3 nodes with one loop each and 24 shards, on a shared machine, one run each (share of the samples times the run's CPU per payment):

| µs per payment | 4,000/s | 14,000/s |
|---|--:|--:|
| WAL thread | 162 | 14 |
| Writes to peers, also of reads | 120 | 10 |
| Applying entries, with segments and stream caches | 53 | 32 |
| Evaluating writes and mirrors | 16 | 9 |
| Whole server | 698 | 192 |

At a low rate per node, as on a fleet, the write path costs system calls and wake-ups: 2.4 syncs per payment, of 68 µs each. That is a matter of pacing.

## Options

| Option | Verdict |
|---|---|
| Apply a cycle's entries of all shards together, with shared prefetching | Not built. The store's prefetching, which it would overlap, is 1.2% of the samples at the low rate and 3.1% at the high one |
| One Raft message per peer for all shards | Not built. They already share a frame; decoding, handling and sending them is about 3% at the high rate |
| Send to one follower at once, and batch for the other | Not built. A third fewer syncs at most, but each commit would wait for one particular follower |
| One entry in flight per shard | Not built. A slow commit would be paid twice |
| A busy leader keeps its entry open while the previous one commits, for at most 3 ms after it | Chosen |

`bench payments --scale 0.005 --rate 70000 --scenario steady --warm-up 25s --duration 15s` on 32 dedicated cores, alternating, with only this change:

| | Before | After |
|---|--:|--:|
| Server µs per payment | 294, 290, 279 | 266, 277, 264 |
| Write p50, ms | 11.8, 11.3, 10.3 | 12.0, 12.8, 12.0 |
| Write p99, ms | 24.2, 20.1, 17.5 | 18.4, 20.1, 18.3 |
| Check p99, ms | 21.9, 16.6, 15.1 | 13.6, 14.7, 13.5 |

The pairs gain 9%, 4% and 5%; the host was contended during the first run. The median write takes about 1 ms longer. `log.entry.interval=0ms` restores the
old behavior. It was not measured on a fleet, where a shard has a change only every few milliseconds, so both effects should be smaller.

A later run switched the setting every 250 ms, on `box` with a rack down at 68,000/s. 3 ms gave a third as many entries, 1.7% less CPU, and a median write of
14.3 instead of 11.7 ms. [roofline.md](roofline.md) has the prototype of shared prefetching.
