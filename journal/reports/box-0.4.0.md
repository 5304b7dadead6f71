# Final timings of 0.4.0 on `box`

**`production` is rated at 25,000 payments/s**: three full runs of `d9e65879` in a row passed, on new seeds and with default settings. The target of 60,000 and the milestone of 40,000 are missed. No higher rate was tried.
**The standard variant is not rated**: at 60,000/s two runs passed, and a third, with 22.7% steal, failed and does not count.

## Method

Each comparison ran on a fresh, otherwise idle guest with 32 AMD EPYC cores and 128 GiB, on a shared host. The two builds alternated in the order of the rows, and the tables list every run.

```sh
bin/raftgraph admin archive-classes   # once, for the new build only
bin/raftgraph bench payments --profile box --variant production --rate 25000 --format json
bin/raftgraph bench payments --profile box --rate 60000 --format json
```

- A full run has scale 0.05 and lasts 300 s. A rack is killed at second 60 and restarted at second 180.
- **The old builds' runs are short**, for lack of time: `--scale 0.005 --warm-up 25s --duration 45s`. Their rows are not like for like with the full runs.
- **100 GiB of anonymous memory was written and freed before the first run.** Earlier, the first run on a fresh guest was much slower, probably because the host allocates memory at first touch. This step's own effect was not measured.
- A run with over 3% steal neither counts nor breaks a row. The old builds do not report steal, so theirs comes from `/proc/stat` over the whole command.
  `vcpu_wait_s` is how long the guest's CPUs waited for the host's, also over the whole command.

Latencies are in ms, and CPU time is in µs per payment.

## `production` at 25,000 payments/s

The rule was fixed in advance: start at 25,000/s, drop to 20,000/s after a counted failure, and stop after three passes in a row or five runs. No run had a violation.

| Build | Seed | Steal | `vcpu_wait_s` | Timely checks | Failed requests | Check p50; p99 | Write p50; p99 | Delivery p50; p99 | Server; generator CPU | Result |
|---|--:|--:|--:|--:|--:|---|---|---|---|---|
| `8b6f7cfa`, short | 1247888868 | 2.88% | 121.8 | 6.5% | 188,241 | 2,540; 10,027 | 56.3; 149 | 101; 285 | 855; 263 | Failed all three limits |
| `d9e65879` | 1939241880 | 0.15% | 18.2 | 99.994% | 0 | 5.3; 11.8 | 10.0; 19.1 | 29.8; 77.8 | 549; 225 | **Passed** |
| `8b6f7cfa`, short | 796927018 | 0.02% | 0.6 | 7.1% | 181,400 | 3,211; 10,027 | 60.7; 193 | 107; 293 | 853; 265 | Failed all three limits |
| `d9e65879` | 792767446 | 0.03% | 4.1 | 99.996% | 0 | 4.9; 10.6 | 9.1; 18.0 | 27.9; 67.1 | 524; 214 | **Passed** |
| `8b6f7cfa`, short | 1411357828 | 0.02% | 0.5 | 65.9% | 145 | 25.1; 5,177 | 27.9; 91.1 | 78.3; 262 | 815; 232 | Failed all three limits |
| `d9e65879` | 609931995 | 0.03% | 3.6 | 99.999% | 0 | 5.0; 11.2 | 9.5; 19.6 | 27.3; 66.6 | 532; 218 | **Passed** |

The rack failure in the full runs, with the phases before the kill, while the rack is down, and after its restart:

| Seed | Write p99 by phase | Late checks by phase | Write outage, ms | Catch-up, s | Index ready, s | Full service, s |
|--:|---|---|--:|--:|--:|--:|
| 1939241880 | 17.2; 17.2; 20.9 | 0; 450; 0 | 109 | 18.6 | 19.1 | 33.7 |
| 792767446 | 18.8; 15.8; 19.1 | 0; 302; 0 | 112 | 16.4 | 16.4 | 29.1 |
| 609931995 | 15.9; 16.9; 22.1 | 0; 81; 0 | 101 | 19.0 | 19.0 | 32.9 |

The host was quiet in these runs. [An earlier build](../rated-load.md#25000s-with-default-settings) missed write p99 at this rate with 0.6% and 1.1% steal, without the memory step.
`d9e65879` precedes the release's last fixes, among them `5592228f` and `658baa49`, which change retries, index fallbacks and request id claims. `production` was not timed again with them.

## The standard variant at 60,000 payments/s

`29b0bfb4` includes `5592228f`, but not `658baa49`. Its first run lost 22.7% of its cores and does not count. The other two passed, and no time was left for a third. None of the three had a violation.

| Build | Seed | Steal | `vcpu_wait_s` | Timely checks | Failed requests | Check p50; p99 | Write p50; p99 | Delivery p50; p99 | Server; generator CPU | Result |
|---|--:|--:|--:|--:|--:|---|---|---|---|---|
| `508e577`, short | 248508815 | 26.97% | 1,496 | | | | | | | No report |
| `29b0bfb4` | 1682340134 | 22.65% | 3,362 | 14.9% | 16,071,603 | 149; 10,355 | 80.4; 10,027 | 84.5; 1,573 | 239; 96 | Does not count. Failed all three limits |
| `508e577`, short | 271436384 | 1.58% | 83.2 | | | | | | | No report |
| `29b0bfb4` | 1769573589 | 0.02% | 5.1 | All but 4 | 0 | 6.3; 14.9 | 7.1; 14.8 | 22.5; 50.2 | 237; 60 | **Passed** |
| `508e577`, short | 1295418572 | 0.02% | 1.2 | | | | | | | No report |
| `29b0bfb4` | 9857725 | 0.02% | 2.5 | 99.985% | 0 | 6.5; 14.3 | 7.3; 21.2 | 22.9; 47.6 | 237; 61 | **Passed** |

| Seed | Write p99 by phase | Late checks by phase | Write outage, ms | Catch-up, s | Index ready, s | Full service, s |
|--:|---|---|--:|--:|--:|--:|
| 1682340134 | 1,442; 281; 10,027 | 3,306,533; 5,105,524; 6,887,004 | 848 | 54.8 | 54.9 | Not reached |
| 1769573589 | 11.1; 12.7; 17.5 | 0; 4; 0 | 97 | 25.4 | 25.4 | 35.9 |
| 9857725 | 12.5; 12.3; 29.6 | 0; 1,302; 1,376 | 109 | 21.5 | 21.5 | 34.1 |

A timeout of 160 s ended every run of `508e577`, so **this comparison gives no ratio**. In its last two runs the nodes refused status requests as `OVERLOADED`, and the timeout expired during the check of answers.
One Java process, probably of the killed run, was still listed when each run of `29b0bfb4` began; it was not examined. [The baseline](../baseline.md) has figures of `508e577` at lower rates.
