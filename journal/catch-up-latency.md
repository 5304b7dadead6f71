# Write latency while a rack catches up

## Problem

At 25,000 `production` payments/s on `box`, two of three runs missed only write p99, and [their late writes](rated-load.md) clustered in the 20 s after the rack's restart.

## Method

A temporary build switched variants every 310 ms by the wall clock, in the nodes and the generator, which kept one histogram per variant and phase. It also logged stalls of the loops and slow syncs, and a script sampled each thread's CPU time.
The runs are `box` on 32-core AMD EPYC guests, at scale 0.002 or 0.003, for 75 or 90 s. A catch-up gives each variant only 3 to 7 s, and a backlog carries over into the next window, so read single cells as directions.
**No full run measured the kept changes.** The only attempt, at 33,000/s, lost about a tenth of its CPU time to other guests and timed out without a report.

## What happens during the catch-up

The two surviving replica nodes have no single long stall: their loops logged at most 11 stalls of over 15 ms per run, together with the returned node's. Instead every stage of a write takes up to twice as long.
Their maintenance threads use 0.2 to 0.4 cores, the compiler and the collector add bursts of up to 0.3, and the loops' wait for a CPU rises from 6-13% to 10-22%.

A C program on one core shows the mechanism. Its loop works for 70% of each 0.7 ms, beside a thread that never sleeps. Single runs of 1 s, on a kernel with a tick of 4 ms:

| The other thread | Stalls over 2.5 ms per second | Its share of the core |
|---|--:|--:|
| Nice 8 | 15 | 37% |
| Nice 8 and a slice of 0.1 ms; of 100 ms; `SCHED_BATCH` | 19; 14; 16 | 36-38% |
| Nice 19; `SCHED_IDLE` | 2; 1 | 33%; 31% |
| Nice 8, and a third thread wakes every 1 ms | 1 | 36% |
| **Nice 8, and `sched_yield` every 0.1 ms** | **0** | 32% |

The guess that slices matter was wrong: the kernel compares them only at a wake-up or a tick, and a preempted loop does not wake.

## The first run on a guest is the slowest

Each guest was new and ran twice. A guest's first touch of a page also makes the host allocate it, which is the likely cause: in every first run, the heap warm-up was still running over 100 s after the nodes' start. In no second run did it show.

| Payments/s | Run on its guest | Steal | Write p50 / p99, ms | Late writes | Timely checks | Catch-up, s |
|--:|---|--:|---|--:|--:|--:|
| 25,000 | First | 0.5% | 12.2 / 39.4 | 111,712 | 99.96% | 21.9 |
| 36,000 | Second | 0.0% | 12.2 / 61.4 | 233,363 | 99.89% | 19.3 |
| 30,000 | First | 0.2% | 13.4 / 36.9 | 120,714 | 99.90% | 18.2 |
| 30,000 | Second, with background threads at nice 19 and the collector at 15 | 0.0% | 10.9 / 24.7 | 20,955 | 99.89% | 12.9 |
| 30,000 | First | 2.7% | 16.6 / 52.2 | 367,197 | 99.91% | 20.5 |
| 30,000 | Second | 0.1% | 10.8 / 27.6 | 33,031 | 99.96% | 12.4 |

None of these short runs passed, and none had a violation. In the first two, most windows ran harmful variants. The fourth row first looked like a large gain of the nice values; the last row has the default ones, and about the same catch-up.
So they stay, because nice 19 leaves a checkpoint 1.5% of a contended core.

## Options

Cells are the percentage of writes over 25 ms during the catch-up, without and with the option, within one run.

| Option | Result | Kept |
|---|---|---|
| **Yield after each 32 KiB of an index build's log pages** | Second runs: 3.9 and 1.2; 4.7 and 1.5. First runs: 45.2 and 34.0; 19.1 and 22.0 | Yes |
| **Steps of 0.3 ms in the heap warm-up**, instead of 512 KiB, which took about 3 ms | 42.1 and 37.1, in one run. Before the kill, 3.6 and 2.4, and p50 fell from 14.5 to 13.8 ms | Yes |
| A thread on each loop's CPU wakes every 1 ms | 10.6 and 7.3; 23.0 and 13.5. Beside the yields, 22.0 and 20.0; 1.5 and 0.9. It adds up to 0.5 ms to p50 at other times | No |
| The same every 0.5 ms (`b0679583`) | 10.6 and 11.2; 23.0 and 20.2. It adds about 1 ms to p50, and used 0.2 cores per node. On an Intel guest the C program had predicted 0.04 | No |
| That, with cycles of 0.3 ms; of 0.45 ms | 11.2 became 12.8 and 18.8, and 20.2 became 26.2 and 32.5. With a rack down, 0.3 ms cut p50 by 1.5 ms | No |
| That, with unpaced WAL syncs | 11.2 and 27.2; 20.2 and 36.4 | No |
| Polls every 0.4 ms instead of 0.2 | 22.0 and 11.2; 1.5 and 2.3. It adds 0.3 to 1 ms to p50 at other times | No |
| Syncs 1.5 cycles apart | 22.0 and 9.4; 1.5 and 3.7. It adds 0.8 ms to p50 with a rack down | No |

A wake-up costs about 30 µs on these guests, so every option with more wake-ups lost what it gained. The last two rows suggest that a node should wake less often while its loops wait for a CPU; that was not built.

A yield forfeits the rest of the thread's slice, so maintenance threads have one of 1 ms, and none yields above 85% utilization. Those pages that a ready index waits for never yield.
The measured variant yielded without these two conditions, and before pages were filled by their projected size. Checkpoints do not yield; the short runs had none.

## The CPU of a replica node

A profile of two survivors with two loops each at 15,000 writes/s is flat: `send` has 9% of the loops' samples, `recv` 3%, and nothing else 2%. Applies take 17%, and writing the output 24%.
The loops were 64 to 70% busy at 25,000 and at 36,000 payments/s, because they poll in their spare time. No CPU was saved.
