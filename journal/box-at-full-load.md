# Where the time goes on `box` at full load

All runs are `bench payments --profile box --variant production`, with 30M edges, TLS and 300 consumers. None had a violation. Two kinds of guests with 32 vCPUs ran them, and **the Intel ones are much faster than the AMD ones**,
so compare only rows of one table. On the Intel guest, builds and tests at idle priority shared the index nodes' cores.

Shares are of the event loops' time: computing; sending; waiting for a core; idle. No loop waited for the disk. Stages are a write's claim; commit; in half. Times are in ms.

**The limits** are estimates. A write needs [1.8 ms](cheaper-writes.md#the-timeline-of-an-edge): ten legs of 0.05 ms, three syncs and the client. A check needs one round trip and 0.04 ms on the index, about 0.7 ms with the client.
A payment needs [120 µs](roofline.md) of server CPU. A rack needs about 5 s to return: 2 s to start, and 3 GB at 1 GB/s.

## Before

`7bafe012` at 40,000/s on the Intel guest, one full run. It failed write p99 with 32.8 ms, and timely checks with 99.62%. A payment cost 364 µs.

| Phase | Write p50; p99 | Check p50; p99 | Stages, typical | Slowest 1% | Replica nodes, % | Index nodes, % | Why the last were last |
|---|---|---|---|---|---|---|---|
| All racks up | 9.3; 16.5 | 6.1; 11.8 | 3.2; 2.0; 3.0 | 4.0; 2.2; 3.9 | 55; 11; 6; 28 | 45; 5; 2; 48 | Waiting for paced cycles |
| A rack down | 11.6; 24.7 | 7.2; 17.0 | 4.0; 2.8; 4.1 | 6.7; 4.2; 6.8 | 57; 12; 6; 25 | 54; 7; 4; 36 | The kill, and a stall of the generator |
| After its return | 11.2; 51.7 | 7.8; 42.8 | 3.9; 2.5; 3.9 | 7.1; 4.6; 6.7 | 55; 11; 8; 26 | 47; 5; 9; 39 | 20 s of [catch-up](tail-latency.md), and two stalls of the generator. Full service took 41 s |

`c23c866e` at 50,000/s on an AMD guest, the second of the three runs of 100 s below.

| Phase | Write p50; p99 | Check p50; p99 | Stages, typical | Slowest 1% | Replica nodes, % | Index nodes, % | Why the last were last |
|---|---|---|---|---|---|---|---|
| All racks up | 17.5; 53 | 11.3; 29 | 5.1; 3.1; 5.0 | 16; 11; 18 | 62; 14; 11; 13 | 60; 8; 2; 31 | Not traced |
| A rack down | 20.9; 189 | 13.7; 1,262 | 6.8; 4.5; 7.0 | 21; 15; 24 | 63; 15; 9; 13 | 67; 9; 4; 19 | 5 s of overload after the kill; 505 ms in the admission queue |
| After its return | 20.9; 70 | 15.3; 45 | 6.7; 4.1; 6.6 | 14; 10; 13 | 57; 12; 12; 18 | 57; 7; 5; 31 | The catch-up; 377 ms in that queue |

The loops mostly computed, but a request mostly waited for them. So the work went into [shorter waits](write-chain.md), less CPU time on [replica nodes](replica-cpu.md) and [in the client](client-and-index-cost.md), and [the tail](tail-latency.md).

### The cost of the fixes since 0.4.0

`--rate 50000 --duration 100s` on that AMD guest, alternately. `7bafe012` has the fixes of lost data and wrong answers, and none of the changes for speed. All runs failed both latency limits. **The fixes' cost is within the noise.**

| Build | `vcpu_wait_s` | Server CPU, µs | Write p50; p99 | Timely checks | Failed requests |
|---|--:|--:|---|--:|--:|
| `c23c866e` | 31.8 | 353 | 22.3; 533 | 97.4% | 3,414 |
| `7bafe012` | 6.2 | 347 | 18.3; 63 | 98.4% | 0 |
| `c23c866e` | 4.7 | 349 | 20.0; 141 | 97.5% | 0 |
| `7bafe012` | 2.4 | 346 | 19.3; 79 | 98.4% | 0 |
| `c23c866e` | 1.4 | 330 | 15.5; 49 | 99.6% | 0 |
| `7bafe012` | 2.6 | 349 | 20.7; 75 | 98.8% | 0 |

`vcpu_wait_s` is how long the guest's CPUs waited for the host's, over the whole command.

## After

`4687f963` at 50,000/s on the Intel guest, the first of the three full runs below.

| Phase | Write p50; p99 | Check p50; p99 | Stages, typical | Slowest 1% | Replica nodes, % | Index nodes, % | Why the last were last |
|---|---|---|---|---|---|---|---|
| All racks up | 5.9; 11.7 | 4.7; 10.4 | 1.9; 1.4; 2.0 | 3.5; 2.3; 3.4 | 56; 13; 7; 23 | 44; 4; 5; 47 | Background threads hold a loop's core for 1 to 4 ms |
| A rack down | 6.2; 12.9 | 4.6; 10.9 | 1.9; 1.6; 2.0 | 3.4; 2.6; 3.6 | 56; 12; 7; 24 | 48; 5; 5; 42 | The second of the kill, and one other |
| After its return | 7.2; 17.9 | 5.0; 11.5 | 2.2; 1.6; 2.1 | 4.0; 2.8; 4.0 | 55; 12; 10; 24 | 44; 4; 4; 47 | The catch-up, with under 1,000 late writes in any second. Full service took 28 s |

### The rating

**50,000 payments/s is rated on the Intel guest.** These are all full runs of `4687f963`, in order. Other guests took 0.01% of the CPU, no request failed, and each run's 63M answers were right. The old code was not run at this rate on that guest.

| Seed | Timely checks | Write p50; p99 | Check p50; p99 | Delivery p99 | Server; generator CPU, µs | Current; full service, s |
|--:|--:|---|---|--:|---|---|
| 2002475041 | 99.996% | 6.5; 15.5 | 4.8; 11.1 | 68 | 285; 97 | 22.5; 27.8 |
| 1722213539 | 99.994% | 7.4; 18.8 | 5.2; 13.0 | 86 | 292; 103 | 23.8; 29.1 |
| 1184959977 | 99.949% | 6.6; 16.5 | 5.0; 12.7 | 75 | 288; 101 | 22.1; 28.5 |

In the third run, one second with a rack down had about 7,000 of the 15,000 late checks that a run may have. The generator's own CPU time also fell, and part of that is [no gain of the product](client-and-index-cost.md).

### Full runs on an AMD guest

**40,000 payments/s is not rated there.** `c23c866e` and `0c78abd4` ran alternately, and all six runs failed write p99. `0c78abd4` lacks the later [limits on syncs and responses](write-chain.md#what-unpaced-nodes-cost-others).

| Build | Steal; `vcpu_wait_s` | Timely checks | Write p50; p99 | Write p99: all up; down; after | Late writes | Server CPU, µs | Full service, s |
|---|---|--:|---|---|--:|--:|--:|
| `c23c866e` | 0.14%; 38 | 99.902% | 14.5; 46.8 | 24; 33; 58 | 1,052,645 | 407 | 50 |
| `0c78abd4` | 0.04%; 15 | 99.694% | 9.6; 61.4 | 868; 21; 57 | 442,806 | 382 | 31 |
| `c23c866e` | 0.05%; 7 | 99.988% | 13.0; 48.6 | 42; 26; 62 | 876,008 | 384 | 38 |
| `0c78abd4` | 0.09%; 11 | 99.974% | 10.0; 40.7 | 32; 20; 57 | 470,859 | 384 | 35 |
| `c23c866e` | 0.03%; 4 | 99.981% | 12.3; 48.4 | 33; 20; 58 | 1,015,267 | 379 | 38 |
| `0c78abd4`, does not count | 15.4%; 1,563 | 83.5% | 42; 5,603 | 165; 490; 10,027 | 10,015,760 | 387 | 61 |

The last run also had 97,374 failed requests. The median is a quarter lower and half as many writes are late, but p99 has not improved. The new build's second run divides as follows.

| Phase | Write p50; p99 | Check p50; p99 | Stages, typical | Slowest 1% | Replica nodes, % | Index nodes, % |
|---|---|---|---|---|---|---|
| All racks up | 9.2; 32.3 | 5.8; 18.8 | 2.9; 1.9; 2.8 | 14; 10; 12 | 56; 15; 10; 19 | 47; 5; 2; 46 |
| A rack down | 9.8; 19.7 | 6.7; 17.0 | 3.2; 2.3; 3.2 | 7.3; 4.4; 7.2 | 58; 14; 9; 19 | 59; 7; 4; 30 |
| After its return | 10.9; 57.3 | 6.6; 22.5 | 3.6; 2.5; 3.5 | 33; 25; 30 | 56; 14; 10; 20 | 48; 5; 4; 42 |

### Short runs on an AMD guest

`c23c866e` and `3a0c6b4c` alternately, three times each. `vcpu_wait_s` was 323, 2 and 2 for the first, and 9, 9 and 6 for the second. The first run lost 8.8% of its CPU to other guests.

| Steady load | `c23c866e` | `3a0c6b4c` |
|---|---|---|
| `production`, 25,000/s, scale 0.02: write p50 | 15.5, 9.5, 9.1 | 6.6, 5.8, 6.1 |
| Write p99 | 33.8, 15.4, 14.8 | 15.6, 13.1, 13.6 |
| Check p50 | 7.4, 4.8, 4.8 | 3.4, 3.0, 3.2 |
| Server CPU, µs | 638, 590, 582 | 610, 597, 605 |
| Standard variant, `--schema index`, 60,000/s, scale 0.005: write p99 | 26.1, 17.8, 20.1 | **61.4, 34.8, 51.5** |
| Saturated payments/s on 12 cores, Java client | 21,494, 21,004, 25,946 | 26,187, 25,232, 23,503 |
| Unary gRPC | 26,138, 25,031, 31,699 | 28,227, 29,158, 27,375 |
| HTTP | 23,883, 22,293, 25,899 | 26,343, 24,458, 23,903 |

The last three rows are `bench operations --cores 2 --scale 0.002 --concurrency 1536`, and show no change. Its gRPC and HTTP callers had up to 383 failed requests in 4 s on both builds. The bold row was [a regression](write-chain.md#what-unpaced-nodes-cost-others).

## What stands in the way

- **A write's median at 25,000/s** is 3.2 to 4.0 ms on the Intel guest at a tenth of the data, and about 6 ms on the AMD guest, whose replica nodes already use 70% of their CPUs there. The target is 3.6.
- **Higher rates are limited by latency, not by throughput.** With a rack down and a tenth of the data, the Intel guest carried 82,500/s with a write p50 of 18 ms and a p99 of 32 ms, on 78% of the replica nodes' loops.
  A write then waits about 5 ms for each round. Its CPU time there is [spread over a dozen parts](replica-cpu.md), each two to five times above its floor.
- **On the AMD guest, writes are late while checks are not**, for seconds at a time, mostly 30 to 50 s and 80 to 105 s after the rack's restart. All three stages then take 20 to 30 ms, on both builds. That suggests syncs that wait behind checkpoints on a slower disk,
  which the Intel guest does not show. It was not traced, and neither was a stall in seconds 32 to 36 of one run.
- **Stalls of the shared disk**, of up to 134 ms, can use [over half of a run's late checks](tail-latency.md). Their cause is not known.
