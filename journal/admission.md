# Admission and priorities

[The design](../docs/internals/admission.md) replaced `ActiveLimit`, the allowance of writes and `RequestQueue`. Small-cluster figures are single runs on a
machine that other jobs also loaded. They use three nodes of two pinned cores, 16 shards and `production` requests without TLS, consumers or an index,
from a temporary generator that checked no answers. That cluster met the limits up to about 7,000 payments/s.

## The causes

| Symptom in 0.3.0 | Cause |
|---|---|
| At 24,000 payments/s, 20 checks and 51 writes a second were timely | 512 active reads and 2,048 writes per loop are 160 and 80 ms of work. Everything that was admitted was late |
| Writes starved the checks | All 24,000 writes a second bypassed the queue |
| Few checks complete | Four nodes refused a check's four reads independently |
| Recovery took 8 s | Retries competed as equals with new requests |
| Elections | A node counted as saturated only from 85% of CPU time, and otherwise took the shards of a slower one. The small cluster reached 100% and had none; the simulator, whose utilization is 0, had 14 in `OverloadTest` without the window |
| 4 to 9 elections a second on 30 shared machines | Inferred: each node relapses about once per longest recovery delay of 16 s, and moves two shards twice |

## The signal

| Option | Verdict |
|---|---|
| CPU utilization | Useless: 92% at 6,000 payments/s and 98% at 12,000, because cycles grow and get cheaper per request |
| Start requests only in the rest of a cycle | Not built: the busiest loop would starve its own clients, and a check needs every node |
| Loop delay alone, target 3 ms | 6,600 timely checks and 5,600 writes of 18,000 offered. The delay was 0.25, 0.6 and 1.6 ms at 3,000, 6,000 and 9,000/s. But a workload of fewer hops tolerates more |
| Latency alone | Not built: distant replicas and large reads would shrink the window of an idle node |
| **Both must be high** | Chosen |

## Wrong guesses

- **That 13 ms is above the normal latency.** It was on the small cluster. On `box`, with TLS and 60 clients, a healthy mean write takes 14 to 17 ms.
  Shedding began at the rated load, smaller batches lowered the capacity below the demand, and the overload sustained itself: at a steady 15,000/s,
  11,300 checks were timely. A 2 s disturbance by an import lasted 10 s. Hence the target of 25 ms, and `Throughput`.
- **That each loop can have its own window.** With the higher target only the slowest loop shed. That gave it spare time, so `LoopBalancer` sent it
  all reads: at 15,000/s, 2,750 checks and 6,500 writes were timely. With one window per node it was 4,900 and 5,400.
- **That a smaller window always lowers latency.** On cold JVMs a window of 34 still had writes of 27 ms, and half of the throughput. The least window now grows with the latency.
- **That clients' retries were bounded.** The bound was 2,000 a second per client and kind, so 240,000 for 60 clients. It is now a twentieth, and a
  successful retry pays for the next. Its own gain was not measured.
- The simulator ran one cycle per wake-up, so a loaded node could not batch and collapsed at any window. Wake-ups now coalesce.

The gains of ranks and of the deferred class were not isolated.

## On `box`

Single runs of `bench payments --profile box --variant production --scale 0.005 --warm-up 30s` at `5295a903`, with the index, measured for 24 to 45 s. None had a violation.

| Scenario, payments/s | Steal | Result | Target |
|---|--:|---|---|
| `import`, 15,000 | 0.9% | Live p99 1.14 times. The import of 300,000 edges had not ended after 21 s, when the load did | Met |
| `snapshot`, 15,000 | 0.0% | 1.88 times. Write p99 was 69 ms in the first second and 22 to 35 ms later, against 18 to 26 | **Missed** |
| `overload`, 18,000 and 54,000 | 5.1% | No election. 20,200 checks and 51,300 writes a second succeeded, but only 3,200 and 1,400 in time. Not normal 9 s later | **Missed**, except for elections |
| `cpu-steal`, 12,000 | 1.5% | No election, and about 55% of the checks were timely. Write p50 was 47 ms. All checks were timely 2 s after its end | **Missed** |
| `rack-restart`, 20,000 | 2.1% | 92.4% of the checks were timely; before the kill about 96% | |
| The same with `admission.target_latency=10s` | 3.3% | 79.4%; before the kill 100% | |

`bench reconnect --rate 30000 --operations PUT_VERTEX`, at `1e0bc2c4` with a least share of an eighth, had a ratio of 1.23. It resumed only after 2.3 s, and had not caught up
after 6 s. The least share is now a quarter, which was not measured.

What is known of the misses:

- In `overload` the generator was saturated: it used 6.9 of 8 cores and sent 29 ms late at the median, and 1.6 s at p99. So most of its requests were late before they left.
- Writes were hardly shed there. The likely cause is the least window, which allows 1,850 requests per second and loop at any latency, or 44,000 in this cluster. The turns of reads and writes
  also apply only within a loop, and with an index the two mostly arrive at different nodes. The same floor would explain the latency in `cpu-steal`. Neither was confirmed.
- The first second of `snapshot` was not traced. The share starts at its maximum on a calm node, and needs 125 ms to fall.

Next: lower or remove the floor, now that `Throughput` guards the peak, and repeat `overload` with a generator on another machine.
`add-nodes`, `index-build` and `index-loss` were not run.

## Only the loop's own CPU may reduce the window

Everything above describes a window of active requests that followed the mean latency, with a target of 25 ms. It refused work that the nodes could do. On 30 machines a healthy
write takes 45 ms, and an index node refused 16,000 reads a second with 1.8 of its 8 cores idle. Across an 80 ms round trip, mean latency was 310 to 433 ms against 126 to 183 ms in 0.3.0.
On `box` at 20,000/s, 96,467 requests failed against 174. A target of 100 ms only moved the problem.

There were three causes:

1. **A window is a rate only for a given latency.** When the latency came from the network or a stall, a smaller window lowered the throughput and not the latency, so it shrank further.
2. **The second condition, a loop delay of 1.5 ms, held too easily.** It took the slowest loop of the node or of the median peer, and one preemption sufficed.
3. **A request that had waited for 24 ms could not return.** It needed a second window that aimed at 12.5 ms, which is below a healthy write on `box`. So it got every seventeenth turn, was refused after a second,
   and its retry joined the same queue.

| Option | Verdict |
|---|---|
| A latency target that follows the unloaded latency | Not built: it needs an estimate per kind of request and per shard, and a dead peer still looks like overload |
| A number of starts per round of the loop, `6c66b2a9` | Removed again. It cannot refuse work with an idle core, and it passed the simulator. On processes it oscillated, see below |
| **A window per loop that follows only that loop's delay, and only while its rounds fill 85% of the time** | Chosen. Late requests get the whole window, and only retries the smaller one. It needs no latency samples, no peer's signal and no lock |

`OverloadTest` at four times its normal rate, with a stall of 100 ms in the second of these four seconds:

| One-way delay | Mean latency at the normal rate, ms | By latency: mean latency, ms; failed requests | By own delay |
|---|--:|---|---|
| 1 ms | 8 | 20, 33, 18, 19; none | 20, 36, 19, 19; none |
| 10 ms | 88 to 90 | 257, 314, 261, 221; 10,188 | 110, 128, 102, 104; none |

With a target of 3 ms instead of 4, the stall made 138 requests fail at the delay of 1 ms. With 5 ms, a tenth fewer checks were timely at six times the normal rate.

Six nodes of one core each, three of them dedicated index nodes, at 8,000 payments/s and then three times that. These are single runs on a machine that other jobs also loaded; the second had a target of 3 ms.

| Admission | Successful checks; writes per second | Timely checks; writes | Median check; write, ms | Elections |
|---|---|---|---|--:|
| Starts per round | 23,400; 20,700 | 870; 20 | 163; 377 | 6 |
| Window by own delay | 24,000; 20,000 | 23,700; 5,700 | 16; 35 | 0 |

Wrong guesses:

- **That starts per round bound the length of a round.** A start is cheap, and its cost comes some hops later. While a loop waited for a peer's long round, its own rounds were short, so it started its whole backlog
  and its budget grew to over 1,000. Rounds then took 100 to 250 ms. A window does not have that lag, because only an answer frees a slot. The simulator hid this, since it charges every message the same.
- That shedding is a sufficient sign of saturation. A node with more leaderships saturated first, the others counted it as slow, and six shards moved. A node now also counts as saturated from a smoothed delay of 2 ms.
  With 1 and 1.5 ms, merely busy nodes stopped reporting a paused one in `SlowNodeTest`.

## Slow nodes

In the simulator, 4 ms of delay that visited each of seven nodes for a second caused 17 elections in the third and fourth round, and 3 with a threshold that rises with the
number of lately slow peers. A longer recovery delay was rejected: most nodes would be slow at once, and a few would lead everything. This was not run on 30 machines.

## What was left alone

Repair keeps its own controller, which also sees the disk and the network. `LargeReadAdmission` and `WriteAdmission` bound memory, not time.
