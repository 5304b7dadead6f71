# The baseline

Commit `508e577` is the baseline. It runs the main job with no violation, and **has no rated load**: no rate met the
limits through a rack failure. All runs used the `box` layout on an otherwise idle 32-vCPU AMD EPYC VM, and were much
shorter than the profile's 5 minutes. Latencies are in ms.

## The search

`bench payments --profile box --scale 0.015 --find-max --rate 20000 --duration 20s --warm-up 15s`, seed 1815211877, one
run. The scale is below the profile's 0.05 because the search loads six clusters. Result: `passed` false,
`violation_count` 0.

| Trial | Rate | Write p99 | Check p99.9 | Passed |
|---|--:|--:|--:|---|
| Probe, rack down | 20,000 | 47.4 | 89.1 | no |
| | 10,000 | 17.7 | 29.7 | yes |
| | 14,142 | 21.5 | 45.3 | yes |
| | 16,817 | 21.5 | 36.1 | yes |
| | 18,339 | 22.0 | 36.9 | yes |
| Rack restart | 17,422 | 774 | 1,163 | no |
| | 14,671 | 40.4 | 97.8 | no |
| | 11,370 | 557 | 786 | no |
| | 7,335 | 590 | 885 | no |
| | 3,667 | 553 | 709 | no |

The last trial's write outage was 721 ms. A 20 s run allows misses worth 20 ms of traffic and a 5-minute run 300 ms, so
this search is stricter than the real one. A 5-minute search was not run.

## Fixed rates

No run had a violation or an undecided answer. CPU is in microseconds per payment.

| Scale | Rate | Scenario | Write p50, p99 | Check p50, p99.9 | Delivery p99 | Server CPU | Messages | Network writes | Generator CPU |
|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 0.05 | 10,000 | rack restart, 50 s | 5.2, 342 | 6.8, 1,262 | 317 | 1,626 | 48.2 | 16.7 | 253 |
| 0.05 | 20,000 | steady, 20 s | 9.0, 28.4 | 10.8, 70.1 | 41.5 | 950 | 43.4 | 11.0 | 250 |
| 0.015 | 50,000 | steady, 15 s | 1,901, 10,879 | 2,998, 11,469 | 9,830 | 506 | 30.4 | 0.8 | 132 |
| | | | 53.8, 485 | 88.1, 2,441 | 442 | 400 | 30.2 | 1.0 | 77 |
| | | | 37.4, 401 | 63.5, 1,163 | 369 | 401 | 30.8 | 1.4 | 78 |

The rack restart had a write outage of 1,679 ms, and the rack had not caught up when the run ended 20 s after its
restart. The first run at 50,000 collapsed, with 73,351 failed requests. Loading ran at 296,000-467,000 edges/s.

Commit `e9552a2`, run alternately with those last three:

| Write p50, p99 | Check p50, p99.9 | Delivery p99 | Server CPU | Messages | Network writes | Generator CPU |
|--:|--:|--:|--:|--:|--:|--:|
| 14.2, 38.1 | 16.4, 94.2 | 78.3 | 372 | 32.9 | 2.5 | 64 |
| 14.5, 41.5 | 17.3, 92.2 | 78.3 | 370 | 32.8 | 2.4 | 63 |
| 13.6, 35.8 | 15.7, 118.8 | 77.3 | 369 | 33.1 | 2.6 | 62 |

CPU per payment falls as the rate rises, together with network writes per payment, so compare it only at equal rates.

## Steady capacity against the baseline

The baseline and `9e916ee` ran alternately: `--profile box --scale 0.003 --find-max --rate 20000 --scenario steady
--warm-up 25s --duration 5s`. Each run was stopped after its 5 s probes, so no rate was confirmed by a full run. The host
was contended; the wait is the time for which the VM's CPUs were runnable but not running. No probe had a violation.

| Round | Baseline payments/s | Its wait, s | `9e916ee` payments/s | Its wait, s |
|--:|--:|--:|--:|--:|
| 1 | 2,291 | 359 | 18,339 | 124 |
| 2 | 18,339 | 111 | 40,000 | 47 |
| 3 | 30,843 | 9 | 40,000 | 96 |

The ratio of the medians, 2.2, mostly reflects that contention; best against best is 1.3. At 40,000, write p99 was
22.5-22.7 and check p99.9 42.0-43.5. Both runs failed 43,620 on write p99 alone (28.0 and 28.8).
