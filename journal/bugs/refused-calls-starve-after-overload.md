# After a short overload, reads waited for seconds or failed while newer ones were fast

- Found by: the benchmark, after a slow node, the loss of a rack and a reconnect of 300 consumers ([report](../reports/box-0.2.0.md)). Traced by a developer (model).
- Cause: Each of those events saturates the nodes for a few seconds, and `RequestQueue` refuses what has waited for 1 s. The rest of the delay arose in
  the client. It delayed each refused call by up to 1 ms per waiting call, and failed the call at once if that delay passed its timeout. Only the success
  of a call with three failures resumed others early, and these calls had one. In the seven seconds after one such overload, the nodes' cores were 18 to 40% idle.
- Fix: In `RetryQueue`, successes resume refused calls, oldest first: one per ten successes, and up to one per two once the refusals have ended. A call keeps
  waiting until shortly before its timeout, within a quarter of the client's memory limit. Reads and writes have separate queues.
  The Python client had the same delays and no early resume. It now resumes one request per ten successes, from one queue.
- Tests: `RetryQueueTest`, the two `refusedWrites` tests of `ClientRetryTest`, and `test_pacing.py`.
- Cost: The retries delay newer reads while the backlog drains. Under lasting overload, a refused call fails later.

## A backlog saturated the client's loop

With only the first version of that fix, two runs never recovered: latency stayed at 12 to 17 s while the nodes were half idle. Every 10 ms, the client visited
all stalled calls. That took 31% of its loop's profile samples over one such run, and 21% in a run of the old client, which did recover.
The interval now grows by 1 ms per 500 unanswered calls, which gave 10% and 13%. With such a backlog, timeouts and new leaders are noticed that much later.
The test is `ClientRetryTest.backlogOfUnansweredCallsLeavesTheLoopMostlyIdle`.

## Measurements

Three nodes had two cores each, with `--shards 12 --scale 0.002 --threads 2 --warm-up 20s --duration 40s`, and one node was killed at 8 s. A slow node was
stopped for 40 of each 50 ms. Each row is one run. The machine's other cores were overloaded, and CPU per payment varied twofold between runs, so compare
that column first. A failed request counts as 10 s.

| Run | Client | CPU per payment, µs | Failed requests | Slowest check, s |
|---|---|--:|--:|--:|
| Rack loss, 18,000/s | Old | 245 | 1,767 | 10 |
| | A constant tenth | 216 | 0 | 1.8 |
| And a node slow for 1.4 s, 15,000/s | Old | 242 | 19,239 | 10 |
| | Old | 283 | 67,239 | 10 |
| | A constant tenth | 236 | 0 | 7.4 |
| | A growing share | 280 | 0 | 4.4 |
| | The same, and the node serves requests deferred for 250 ms oldest first; no recovery | 303 | 443,873 | 17 |
| | Final; the nodes were saturated before any fault | 336 | 580,105 | 10 |
| The same at 12,000/s for 30 s, in consecutive runs | Final | 391 | 9,075 | 10 |
| | Old | 431 | 121,208 | 10 |
| A node slow for 6 s, 15,000/s | Old | 270 | 252,649 | 10 |
| | A growing share; no recovery | 254 | 527,925 | 12 |
| | And fewer stall checks; writes failed too | Not recorded | 171,469 | 10 |
| | Final; the nodes were saturated before any fault, and no write took over 6 s | 325 | 767,124 | 11 |

`bench reconnect --rate 15000 --operations PUT_VERTEX` failed checks in the storm in both runs of the old client. With the first two versions of the fix, the
storm's slowest check took 3.1 and 7.1 s. Three of these four runs were saturated before the storm, so their p99 ratios mean nothing.

`RequestQueue` was the first suspect, because it serves deferred requests newest first. It holds none for longer than 1 s, and is unchanged.
A search for last-in, first-out operations found no other backlog of requests.

## What remains is capacity

At 216 to 431 µs per payment, the four remaining cores serve 9,300 to 18,500 payments/s. After the kill at 18,000/s they were 3 to 15% idle for five seconds, and about 35% later.
A backlog drains only with that spare capacity, so an outage of one second still costs some reads several seconds. The return of a rack was not traced separately.
One `production` run of the old client at 7,000/s had checks of up to 2.2 s after it, and no failure.
