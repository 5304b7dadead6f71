# Leaders answer before their barrier

## Problem

[Barrier reads](barrier-reads.md) let any replica answer, but the first hop waits for a round trip. A two-hop traversal then takes six
network legs instead of four. On `box` the median check rose from 6.0 to 8.6 ms, and on 30 machines from about 33 to 45 ms or more.

## Options

| Option | Legs | Verdict |
|---|--:|---|
| Start the second hop before the first barrier ends | 6 | The second node's barrier is still in sequence. Not built |
| Followers answer at once, and the coordinator validates their positions | 4 | A follower is often one entry behind a report, and a check reads about 20 shards. Not built |
| **Leaders answer at once, and the coordinator collects their reports** | 4 | Chosen. Only a later term invalidates a leader's answer |

The claims use the barrier's probes and reports. The barrier still serves hedges, slow or changing leaders, and requests that arrive at a follower.
So there are two ways to confirm a read instead of one, and reads cross racks by default.

## Measurements

30 machines, 50,000 payments/s, 12M edges, TLS, the median of nine generators. Both clusters stood on the same machines and were loaded in turn, three times for 15 s.

| | Checks within 50 ms | Check p50, ms | Check p99, ms | Write p50, ms | CPU per payment, µs |
|---|--:|--:|--:|--:|--:|
| Barrier only | 33, 53, 58% | 57, 49, 47 | 117, 96, 94 | 44, 42, 40 | 704, 681, 663 |
| With claims | 72, 74, 79% | 40, 39, 36 | 99, 97, 98 | 47, 46, 42 | 754, 714, 723 |

Claims cost 7% more CPU and 3 ms per write, because every node talks densely to all 29 peers. The earlier leader reads without any
hedging had 85% in a single run 45 minutes before. So on these machines hedging has shown no gain; its budget is always spent.

Without the confirmation, `ReadConsistencyTest` and simulator seeds 6 and 7 fail. No scripted test noticed a claim that ignored later
terms, so `ShardBarrierTest` now has that case.

## Tried beside it

Single runs with barrier reads, not alternated:

| Variant | Check p50 / p99, ms | Frames per payment | Verdict |
|---|--:|--:|---|
| Scattered placement | 44-52 / 95-112 | 5.0 | Kept |
| Copysets, with two loops and twice the stolen time | 57 / 155 | 3.5 | Fewer frames, and no visible gain. It was one more key in the comparator of `Placement.placeShard` |
| Clients spread their reads | 45 / 90 | 4.8 | |
| Each client prefers one rack | 52 / 110 | 4.7 | `setRack` stays optional |

One leader rack was not built. `log.entry.interval` of 0 instead of 3 ms gave a median write of 37 instead of 40 ms in one pair of runs, and 1 ms less
[on `box`](entry-interval.md), so 0 became the default.
