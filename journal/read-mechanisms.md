# Which read mechanisms still pay for their code

## Problem

Reads on the shards have three confirmations (claims, the barrier and ReadIndex), two handlers and two scatters. The traversal index now
answers risk checks, so some of them might go. The condition was that a cluster without an index gets no slower.

**None was deleted: 0 lines.** Without each one that could be switched off, some kind of read was slower.

## Method

A throwaway build on `52da3a6d` had a switch for each mechanism. The machine was shared and noisy, so all nodes changed the variant together, in
rotating order, within one run. A figure is the median ratio of a variant to the unchanged code in the same rotation, with its quartiles.
Latency is the mean time of a read on its coordinator. Six unpinned nodes and the generator shared 12 cores, at scale 0.0005, which is 300,000 edges.

- Payments: `bench payments --schema none --scenario steady --rate 8000`, variants of 1 s, 8 rotations. Unchanged, the thirds of the run cost 734, 747 and 807 µs and
  34, 34 and 37 messages per four reads, which is about one payment, with its write.
- Shapes: the half of `bench shapes` without an index, at saturation, variants of 0.2 s, 38 rotations over all ten shapes. Unchanged, a read cost 93 µs and 6.1 messages.

| Without | Load | CPU | Messages | Latency |
|---|---|--:|--:|--:|
| Calls per node, and so without the cache and claims | Payments | 1.05 (1.01-1.06) | 1.00 (0.99-1.08) | 1.96 (1.16-2.25) |
| | Shapes | 1.27 (1.01-1.53) | 1.34 (0.99-2.42) | 1.52 (1.30-1.82) |
| Claims | Payments | 0.97 (0.94-1.00) | 0.67 (0.65-0.71) | 1.31 (0.80-1.59) |
| | Shapes | 0.94 (0.84-1.07) | 0.41 (0.38-0.70) | 1.03 (0.87-1.14) |
| Early rounds (`CallRounds`, and probes for later hops) | Payments | 1.00 (0.97-1.03) | 0.89 (0.88-0.93) | 0.98 (0.67-1.13) |
| | Shapes | 0.98 (0.87-1.17) | 0.99 (0.95-1.07) | 1.04 (0.90-1.22) |
| Early rounds, when no read uses claims, as for a client with a rack | Payments | 0.99 (0.97-1.03) | 0.99 (0.98-1.00) | 1.11 (0.98-1.40) |
| | Shapes | 1.07 (0.92-1.20) | 1.01 (0.92-1.14) | 1.16 (1.01-1.31) |

The barrier matters when a leader is slow. These are single runs of `bench payments --profile smoke --schema none --scenario slow-node --rate 500 --duration 20s`, with 10,000 checks:

| Fault | Variant | Late checks | Check p50 / p99, ms |
|---|---|--:|--:|
| `pauses` | Unchanged | 3 | 1.5 / 18 |
| | Only leaders answer, with claims | 164 | 1.4 / 59 |
| `delay` | Unchanged | 517 | 1.5 / 125 |
| | Only leaders answer, with claims | 1,382 | 1.0 / 132 |
| | Calls per shard, with the barrier | 1,940 | 2.5 / 193 |
| | Calls per shard, with ReadIndex | 2,117 | 3.6 / 352 |

No run had a violation.

## Verdicts

| Mechanism | Lines, about | Why it stays |
|---|--:|---|
| `NodeScatter` and `NodeReadHandler`, with prefetching and hedging | 1,000 | Calls per shard take 5 to 27% more CPU, and 1.5 to 2 times as long |
| `Scatter` and `ShardReadHandler` | 850 | Only they serve follower reads, scans and lists that need slices. No switch could replace them |
| The barrier | 500 | Without it, 55 times as many checks are late during pauses, and 2.7 times as many during a delay |
| The barrier in `ShardReadHandler` | 60 | With ReadIndex alone, a call to a shard takes 1.4 times as long at the median during a delay, and 1.8 times at p99 |
| Claims | 260 | They cost 3 to 6% of the CPU and a third or more of the messages. But they save a round trip, which is within the noise here, and was 10 to 17 ms of the median [on 30 machines](leader-claims.md) |
| Early rounds | 90 | The weakest case: no gain by default, for a tenth of the messages. Reads that wait at barriers take 11 to 16% longer without them |
| ReadIndex | 20 in this path | Not measured alone. It reports `NO_QUORUM`, works when a round trip exceeds the barrier's timeout, and streams and mirrors need it anyway |

A cluster on one fast network that only counts CPU would be better off without claims. Clients with a rack already read that way.

## What failed

- At 4,000 payments/s all variants cost the same 1,600 µs, with median ratios of 0.97 to 1.02. That run recorded no usable latency.
- Six nodes pinned to one core each were overloaded by 4,000 `production` payments/s after 20 s of warm-up.
- `bench hub --scan` says nothing with alternating variants, because a query takes longer than a variant's second.
