# The rated load of `production` on `box`

**No rate is rated yet.** 20,000 payments/s has passed two of the three runs that it needs, with a wide margin. 40,000/s misses only write p99, and only while the rack catches up.

All runs are `bench payments --profile box --variant production` on shared AMD EPYC guests, and none had a violation. Those from `be24617c` on had a temporary patch in the generator, which also recorded latencies
per 10 ms, and JVM logs of safepoints.

## Full runs

| Build | Payments/s | Steal | Timely checks | Write p50; p99, ms | Server CPU, µs | Result |
|---|--:|--:|--:|---|--:|---|
| `a2eb5ac6` | 20,000 | 0.1% | 99.999% | 8.0; 14.8 | 591 | **Passed** |
| `7b987cc7` | 40,000 | 0.1% | 99.968% | 10.7; 37.9 | 385 | Failed write p99 |
| The same with slower repair, see below | 35,000 | 3.9% | 98.27% | 12.9; 133 | 442 | Does not count. Failed both limits; 6,350 requests failed |
| `a2eb5ac6` | 20,000 | 0.1% | 99.990% | 8.1; 15.6 | 587 | **Passed** |
| `a2eb5ac6` | 20,000 | 7.8% | 88.45% | 9.2; 7,176 | 641 | Does not count. Failed all three limits; 50,660 requests failed while single cores lost up to half of their time |

A loop polls in its spare time, so the CPU per payment falls as the rate rises. At 20,000/s nearly all late checks, 44 and 597 of an allowed 6,000, fell into the 100 ms after the kill. The return of the rack cost none.

## Short runs

Scale 0.005, and 50 to 75 s. Other jobs loaded the machine in the rows with a star.

| Build and layout | Payments/s | Steal | Timely checks | Write p99, ms | Server CPU, µs |
|---|--:|--:|--:|--:|--:|
| `f00bc010`, `--schema index` beside the replicas* | 20,000 | 0.0% | 98.39% | 336 | 715 |
| `84669d64`, `index-paid` on dedicated nodes, as in all rows below* | 25,000 | 0.0% | 99.18% | 52 | 488 |
| `0d4a1750` | 25,000 | 46.6% | 0.2% | 16,712 | 472 |
| `0d4a1750` | 40,000 | 2.3% | 97.16% | 1,057 | 420 |
| `a2eb5ac6`* | 20,000 | 0.2% | 99.87% | 22.5 | 518 |
| `7bf7208e`* | 38,000 | 0.2% | 98.99% | 42.5 | 339 |

The first two rows chose the default layout. They also differ in rate and admission, and are single runs. With a rack down, the mixed layout's index nodes were 75% busy at 20,000/s, and all dedicated nodes 55% at 25,000/s.
Six index nodes were [no better before](time-breakdown.md#on-box), and were not run again. No node ended by itself in any run.

## What fails at 40,000/s

A run may have 3 s' worth of writes over 25 ms. This one had 10.2 s, of which 9.0 s fell into the 30 s after the restart. The two surviving replica nodes are the limit: their loops compute for 73% of the time with the rack down, and for 78% during the catch-up.
But their wait for a core rises from 7% to 14%, so they count as saturated. Write p50 doubles to about 25 ms, and admission queues the slowest writes for up to a second. It ends when the replicas are current, 28 s after the launch.

A profile of a survivor in a short run shows 0.14 more cores in the maintenance pool, three quarters of it for the log pages of the returning index, and 0.09 more in the loops.

| Guess | Result |
|---|---|
| Repair sends too fast, because its least rate is four times the write rate | With twice the write rate, the catch-up took 34 s and the writes were as late. That run was on a slower, contended host. Two repair tests failed with it. Not kept |
| Background threads hold a loop's core for a scheduler tick of 4 ms. These nodes lack the privilege for `SCHED_IDLE`, and have only a nice value of 8 | Open, and the next thing to test. Seconds with other background work also have a write p99 over 30 ms. A comparison with a nice value of 19 ran on an overloaded machine, and showed nothing |

## Bad days

Single short runs. The first three rows are `0d4a1750` on `box`. The others are `7bf7208e` on six nodes of one core, on a machine that other jobs loaded.

| Scenario, payments/s | Steal | Result | Target |
|---|--:|---|---|
| `cpu-steal`, 20,000 | 0.6% | No election, one late check, no failure, and normal a second later. Write p99 was 67 ms, because each of a write's hops waits out a stolen slice | Met for checks, **missed** for writes |
| `snapshot`, 25,000 | 4.7% | A ratio of 1.12, but the host's pauses dominated both p99s. Write p50 rose from 12.4 to 15.2 ms | Not shown |
| `overload`, 20,000 and 60,000 | 24.3% | No election; 58,100 checks and 59,500 writes a second succeeded, hardly any in time; normal 3 s later | **Missed** on that host; see also [admission](admission.md#only-the-loops-own-cpu-may-reduce-the-window) |
| `index-loss`, 5,000 | 0.4% | No failure; 16 late checks during it, and write p99 22 ms. The run had 99.87% timely checks, with the other late ones after the node's restart | **Missed**, not traced |
| `import`, 5,000 | 0.0% | A ratio of 1.81: write p99 rose from 12 to 22 ms | **Missed**, not traced |
| `snapshot`, 5,000 | 0.0% | A ratio of 1.38, against a disturbed baseline. Write p50 rose from 5 to 15 ms | Not shown |
| `add-nodes`, 2,000 | 0.0% | A ratio of 404, and 1,387 failed requests. A payment cost four times its usual CPU | **Missed**, not traced |
| `index-build` at 2,000 and 5,000; `add-nodes` at 5,000 | 0.1% at most | Overloaded before the disturbance. The benchmark called that a pass, and now fails it | Not shown |
| `bench reconnect`, 1,500 and 5,000 | | Ratios of 0.45 and 1.45 against disturbed baselines; consumers resumed after 2.1 and 1.6 s | Not shown |

`slow-node` still [misses](traversal-index.md) in the first seconds of a fault, and was not run again.
