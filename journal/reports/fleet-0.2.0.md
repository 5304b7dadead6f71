# `fleet` reports for 0.2.0

[Performance](../../docs/performance.md#on-30-machines) has the setup and the command. [`fleet-0.2.0.jsonl`](fleet-0.2.0.jsonl) has each generator's
report without its timeline. The runs are in order of time. Run 5 is `production` at 20,000/s, and the others are standard at 50,000/s.

| Run | Commit | Reports | Timely checks, %: median (range) | Check p50 / p99, ms | Write p50 / p99, ms | Delivery p99, ms | CPU per payment, µs | Failed requests | Violations |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `0ff87d8f` | 9 | 57.9 (50.0-60.6) | 45 / 245 | 42 / 193 | 179 | 810 | 0 | 0 |
| 2 | `0ff87d8f` | 8 | 60.5 (58.0-61.8) | 44 / 152 | 42 / 147 | 154 | 802 | 0 | 0 |
| 3 | `0ff87d8f` | 8 | 69.1 (42.7-70.6) | 39 / 159 | 40 / 152 | 144 | 800 | 0 | 0 |
| 4 | `6aa9e70` | 9 | 42.1 (39.9-43.4) | 56 / 291 | 45 / 213 | 184 | 808 | 0 | 0 |
| 5 | `3e9cdf49` | 9 | 16.6 (7.4-17.9) | 70 / 270 | 56 / 185 | 200 | 2413 | 0 | 0 |
| 6 | `b311439d` | 9 | 41.8 (27.4-43.3) | 58 / 2310 | 47 / 387 | 317 | 840 | 1 | 0 |
| 7 | `b311439d` | 9 | 49.1 (31.7-50.3) | 51 / 307 | 47 / 228 | 224 | 819 | 0 | 0 |
| 8 | `b311439d` | 9 | 51.1 (40.3-53.4) | 49 / 367 | 43 / 223 | 224 | 820 | 0 | 0 |

One generator's machine was lost around run 2, so runs 2 and 3 had up to a ninth less load.

**These runs establish no gain over `6aa9e70`.** The commits did not alternate. Runs 6 to 8 are worse than run 1, also while the rack is down,
when the ramp that they add is inactive. In them, other guests took 2.0 to 2.6 of the worst server's 4 cores in most windows. Whether that explains the difference was not tested.

A model that only exchanges the design's messages, with rack-local hedged reads, ran on the same machines twelve minutes before run 6, without an outage.
In four windows of 10 s its check p50 was 15-20 ms, its check p99 31-37 ms and its write p99 26-33 ms, and at most 0.07% of its checks were late. Earlier that day
0.1 to 1% were late. So the network alone rules out the write limit, but does not explain the late checks.

## Faults on six machines

`b311439d` ran `--scale 0.002 --rate 500 --duration 300s` with one generator: 576,457 correct answers, none wrong or undecided, and no violation.
35,419 requests failed. Only the power loss of all nodes, which kept them off for about 20 s, raised any latency above a second.
The destroyed machine was replaced with `replace-node` after the load. `verify` then passed on 192 replicas.
