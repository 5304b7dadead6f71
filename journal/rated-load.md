# The rated load of `production` on `box`

**25,000 payments/s is rated**: three full runs of `d9e65879` in a row passed with default settings, with write p99 of 18.0 to 19.6 ms. They ran at 0.15% steal or less, on a guest whose memory had been touched beforehand; [the report](reports/box-0.4.0.md) has the runs and the method.
The runs below are earlier. Before the changes of [catch-up-latency](catch-up-latency.md), that rate passed one of three runs, and the other two missed only write p99, with 27.8 and 27.5 ms against 25.
With `write.claim_votes` on, which is now off by default, 20,000/s passed two of the three runs that it needs, and 40,000/s missed only write p99, while the rack caught up.

All runs are `bench payments --profile box --variant production` on shared AMD EPYC guests, and none had a violation.

## 25,000/s with default settings

The round's start `8b6f7cfa` and `454271ef` ran alternately on one otherwise idle guest with 32 cores, in the order of the rows. The runs of `454271ef` are full runs, with `write.claim_votes` off.
**The start's runs are shorter and smaller** (`--scale 0.005 --warm-up 25s --duration 45s`: a tenth of the data, and 45 s instead of 300), for lack of time, so the two builds' rows are not like for like.

| Build | Seed | Steal | `vcpu_wait_s` | Timely checks | Failed requests | Check p50; p99, ms | Write p50; p99, ms | Delivery p50; p99, ms | Server; generator CPU, µs | Result |
|---|--:|--:|--:|--:|--:|---|---|---|---|---|
| `8b6f7cfa`, short | 1904240620 | 0.26% | 10.8 | 7.6% | 240,610 | 2,408; 10,158 | 68.6; 196 | 116; 305 | 867; 263 | Failed all three limits |
| `454271ef` | 186921150 | 1.08% | 109.4 | 99.997% | 0 | 5.4; 15.3 | 10.2; **27.8** | 33.8; 84.0 | 537; 222 | Failed write p99 |
| `8b6f7cfa`, short | 1134674826 | 1.04% | 35.2 | 27.9% | 38,116 | 112; 10,027 | 46.3; 110 | 94.2; 274 | 849; 250 | Failed all three limits |
| `454271ef` | 929346360 | 0.63% | 59.2 | 99.999% | 0 | 5.0; 14.0 | 9.5; **27.5** | 27.0; 64.0 | 523; 216 | Failed write p99 |
| `8b6f7cfa`, short | 1316181290 | 0.04% | 1.1 | 72.2% | 121 | 18.2; 4,555 | 22.1; 75.3 | 72.7; 254 | 785; 220 | Failed all three limits |
| `454271ef` | 1326093307 | 0.05% | 36.2 | 99.998% | 0 | 4.9; 10.8 | 9.3; 20.0 | 25.6; 53.0 | 520; 214 | **Passed** |

Steal was under 3% in every run, so both failures of `454271ef` count. The start does not report steal, so its figure comes from `/proc/stat` over the whole command.
`vcpu_wait_s` is how long the guest's CPUs waited for the host's, also over the whole command. The rack's return time was not recorded, because the summary script truncated that field.

A full run may have 75,000 writes over 25 ms. The rack is killed at second 60 and restarted at second 180.

| Seed | Late writes | Of these in seconds 180-199 | Other 20 s intervals with over 10,000 | Worst seconds (write p99, ms) |
|--:|--:|--:|---|---|
| 186921150 | 112,137 | 44,451 | 80-99: 17,513; 280-299: 26,707 | 190 (212), 188 (90), 223 (72), 60 (54) |
| 929346360 | 104,250 | 65,656 | 120-139: 17,773 | 193 (182), 196 (69), 7 (60), 180 (53) |
| 1326093307 | 22,754 | 11,185 | None | 60 (70), 9 (62), 189 (33), 194 (32) |

The 20 s after the restart have the most late writes in each run, as at 40,000/s below, and both failed runs would have passed without them. The run that passed also had the least steal; three runs do not show that steal is the cause.

## Earlier full runs

**The runs in this and all later sections had `write.claim_votes` on**, then the only mode, so they do not count toward a rating with the present defaults.
Those from `be24617c` on had a temporary patch in the generator, which also recorded latencies per 10 ms, and JVM logs of safepoints.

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
| Background threads hold a loop's core for a scheduler tick of 4 ms. These nodes lack the privilege for `SCHED_IDLE`, and have only a nice value of 8 | [One of the causes](catch-up-latency.md). Seconds with other background work also have a write p99 over 30 ms. A comparison with a nice value of 19 ran on an overloaded machine, and showed nothing |
