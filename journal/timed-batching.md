# Immediate against timed batching

## Problem

A loop that reacts to each message at once pays a wake-up and several system calls for it. Waiting shares those costs,
and adds latency to every hop.

| Variant | Behavior |
|---|---|
| Immediate | `node.cycle_interval: 0us`. A batch is what arrived during the last cycle or sync |
| Paced (default) | From 24 unanswered requests on a loop, cycles are one interval apart, and syncs two |
| Timed entries | Paced, and a shard's entries are at least 2 ms apart (`log.batch.interval`, removed by `37d5ed7`) |

## Method

A quarter of `box` on a shared 8-core VM, two cores per node, at `176a54e`:

```sh
raftgraph bench payments --profile box --nodes 3 --shards 32 --consumers 75 --scale 0.003 --scenario steady --rate RATE
```

Separate runs with `--warm-up 25s` failed: the defaults overloaded at 14,000/s, and at 10,000/s with scale 0.001,
probably because the JIT had not finished. So a temporary build switched the variant inside one run per rate, after 35 to 75 s of
warm-up. Each variant had three windows of 10 s, in turn, whose first 2 s are ignored. Latencies are the medians of the
per-second percentiles, and costs are per payment. No run had a violation.

| Payments/s | Variant | Write p50, ms | Write p99, ms | Check p99, ms | CPU, µs | Fsyncs | Network writes |
|--:|---|---|---|---|---|---|---|
| 1,000 | Paced | 8.0, 3.8, 3.0 | 26, 10, 8 | 23, 8, 7 | 3,268, 3,000, 2,960 | 2.6-4.8 | 12-18 |
| | Immediate | 5.4, 3.1, 3.0 | 19, 10, 9 | 16, 7, 7 | 2,925, 3,003, 2,926 | 3.6-4.8 | 15-18 |
| | Timed entries | 6.1, 3.9, 3.1 | 26, 12, 9 | 21, 8, 6 | 3,138, 2,989, 2,945 | 3.3-4.7 | 14-18 |
| 9,000 | Paced | 10.9, 10.5, 10.2 | 22, 20, 21 | 23, 17, 20 | 556, 501, 494 | 0.22-0.24 | 1.5-1.7 |
| | Immediate | 6.5, 9.6, 5.4 | 21, 29, 20 | 28, 43, 29 | 567, 554, 556 | 0.48-0.73 | 2.5-3.8 |
| | Timed entries | 11.4, 12.6, 12.0 | 22, 23, 25 | 18, 20, 25 | 500, 503, 496 | 0.22-0.24 | 1.5-1.7 |
| 14,000 | Paced | 12.9, 18.0, 13.9 | 31, 2,134, 29 | 47, 5,190, 50 | 383, 387, 376 | 0.14 | 0.8-0.9 |
| | Immediate | 17.5, 19.7, 18.6 | 3,170, 9,273, 3,170 | 4,850, timeout, 9,535 | Overloaded | 0.30-0.36 | 0.9-1.2 |
| | Timed entries | 13.2, 15.9, 15.5 | 26, 35, 32 | 28, 48, 44 | 360, 370, 374 | 0.14-0.15 | 0.8-0.9 |

At 1,000/s a Maven build ran during each variant's first window. An earlier run at that rate shared the VM with tests
for most of its time; it showed no difference between the variants either.

## Decision

- **Pacing stays.** At low load it is inactive. At 9,000/s it adds up to 5 ms to the median write, and lowers check p99 by a
  third. At 14,000/s, the limit of this VM, immediate batching overloaded in all three windows and pacing in one.
  An operator who has spare CPU and cares about the median can set the interval to 0.
- **`log.batch.interval` is removed.** It adds 1 to 2 ms to a write, and saves no fsync or packet, because shards already share
  both. It saved no CPU at 9,000/s or [on thirty machines](fleet.md). At 14,000/s it used 0.4-6% less and never overloaded,
  but the order favored it: the paced windows followed the warm-up or the overload of the [per-shard WAL](wal.md).
