# Placement of replicas, leaders and reads

## Problem

In a model of the workload's messages, copysets with rack-local reads had two thirds of the latency of scattered replicas with leader reads, and one
leader rack was better still. `89a9426a` builds copysets and the leader rack, and `673c3677` removes them.

## Measurements

[Thirty machines at 50,000 payments/s](fleet-latency.md#method). Variants of one table were interleaved, with two to four windows each.
Placement and the leader rack cannot change that fast, so their baselines are from the minutes before.

| On `4a59bace` | Late checks, % | Check p50, ms | Write p50 / p99, ms | Cores per node |
|---|--:|--:|--:|--:|
| Spread leaders | 15-18 | 32-34 | 36-38 / 83-85 | 1.27 |
| One leader rack | 13 | 32 | 32-34 / 67-71 | 1.12 |
| Spread leaders, frames 3 ms apart | 3-9 | 26-31 | 31-36 / 61-75 | 1.18 |
| One leader rack, frames 3 ms apart | 4-7 | 26-28 | 32-34 / 63-70 | 1.08 |

| With alternating frames | Late checks, % | Check p50, ms | Write p50 / p99, ms | Cores per node |
|---|--:|--:|--:|--:|
| **Scattered, leader reads** (the run before) | 0.6 | 20 | 32 / 58 | 1.35 |
| Copysets, leader reads | 0.4 | 20 | 32 / 55 | 1.34 |
| ... and no gap between the nodes of a copyset | 0.7 | 21 | 26 / 48 | 1.36 |
| ... and rack-local reads, 1 ms apart | 2.2 | 28 | 26 / 46 | 1.35 |
| ... and each client prefers a rack | 2.7 | 30 | 25 / 47 | 1.34 |

In those rack-local rows, a leader still answered with a claim. Without any claim and with 3 ms between all frames, an earlier series had
4.7% late checks against 2.1%, a median of 33 ms against 24, and 12% less CPU.

On six local nodes, `89a9426a` ran `bench payments --profile box --rate 60000 --scenario steady --scale 0.005 --warm-up 20s --duration 15s`,
once per placement, minutes apart and without a violation. The leader rack was not measured there.

| Placement | Late checks, % | Check p50 / p99, ms | Write p50 / p99, ms | Server CPU per payment, µs |
|---|--:|--:|--:|--:|
| Scattered | 2.1 | 19 / 59 | 30 / 63 | 297 |
| Copysets | 0.003 | 11 / 26 | 18 / 32 | 294 |

Copysets look better, but one pair cannot separate that from the machine's drift. The leaders may also have differed: 22 s after the start of the copyset run, two
nodes led 63 of the 64 shards, while they were even in the other run. Alternating runs are needed before this changes the decision.

## Decision

Replicas stay scattered, leaders spread, and reads go to leaders.

- **Rack-local reads** wait for a barrier in series with a hop. In the model a round trip inside a copyset is one wake-up on each side. Here each leg also waits for
  a paced cycle, and often for a second loop. They remain for clients that ask for them, for example to avoid charges between zones.
- **Copysets** can save 6 ms per write, which does not reach the limit. With a rack down, a slow node's whole load falls on one machine. That machine coordinated
  22,000 reads/s, twice the mean, and when both of a pair were slow, 50 to 70% of all checks were late for 8 s.
- **One leader rack** saves a tenth of the CPU, but no late checks, and it limits the cluster to the capacity of ten machines.

The first comparison of copysets was unfair: it kept 3 ms between the frames of a copyset's nodes, although having only two such peers is their point.
