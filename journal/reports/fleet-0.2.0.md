# `fleet` reports for 0.2.0

`docs/performance.md` of release 0.3.0 has the setup and the command. [`fleet-0.2.0.jsonl`](fleet-0.2.0.jsonl) has each generator's
report without its timeline. The runs are in order of time, and the [later runs](#later-runs) are the current ones. Runs 1 to 8 had generators of 4 cores. Run 5 is `production` at 20,000/s, and the others are standard at 50,000/s.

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

## Later runs

These ran on other machines, with nine generators of 8 cores. All are standard at 50,000/s. Run 9 has 600M edges and a rack down for 20 of its 23 minutes;
one generator's machine was lost about 210 s before its end. No run had a failed request or a violation.

| Run | Commit | Timely checks, %: median (range) | Check p50 / p99, ms | Write p50 / p99, ms | Delivery p99, ms | CPU per payment, µs |
|--:|---|--:|--:|--:|--:|--:|
| 9 | `bec9357b` | 95.5 (92.4-95.9) | 24 / 70 | 37 / 84 | 89 | 642 |
| 10 | `6aa9e70` | 83.0 (77.3-84.3) | 34 / 139 | 38 / 102 | 89 | 776 |
| 11 | `7ae2d12a` | 94.0 (90.3-94.6) | 25 / 221 | 37 / 138 | 133 | 802 |
| 12 | `6aa9e70` | 85.2 (78.5-86.9) | 35 / 102 | 40 / 89 | 78 | 787 |
| 13 | `7ae2d12a` | 94.8 (94.2-95.2) | 22 / 717 | 35 / 167 | 152 | 794 |
| 14 | `6aa9e70` | 60.0 (35.4-60.9) | 44 / 586 | 40 / 261 | 216 | 790 |
| 15 | `4906ec2b` | 95.5 (94.0-95.8) | 23 / 67 | 34 / 79 | 84 | 800 |
| 16 | `4906ec2b` | 98.8 (97.2-98.9) | 19 / 52 | 31 / 65 | 72 | 768 |
| 17 | `4906ec2b` | 98.2 (97.8-98.3) | 20 / 57 | 32 / 67 | 74 | 794 |

Runs 11 and 13 had [a stall at the rack's launch](../silent-failure-and-tls.md#boringssl-in-the-server). Runs 15 to 17 followed its fix, on one cluster and seed with a different
rack each, and did not alternate. Five runs gave no report: one missed its start time; a third of `7ae2d12a`, one at 200,000/s and one of `production` at 50,000/s were
stopped while checking their answers; and one at 100,000/s lacked its history.

Unchecked steady windows of a [tracing build](../fleet-latency.md#method) near `72345826` had 82 to 86% timely checks at 100,000/s, with a median of 32 to 35 ms, and about
90% for `production` at 30,000/s. At 100,000/s, the time between client and coordinator had doubled to 11 ms, and later hops took 21 ms instead of 13.

Run 18 repeats the faults on six machines with `7ae2d12a`: 508,061 correct answers and no violation. 2,328 requests failed, and `verify` passed after `replace-node`.
