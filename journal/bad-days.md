# Bad days

Most scenarios of `bench payments` missed their targets, and nobody knew why. This entry has each run, its cause and its limit. Three causes were defects, and are fixed: the order and the pace
of moves, the clients' routing requests, and the least rate of snapshot reads. No run had a violation.

## Method

All runs are single, on 12 cores of a 32-core Intel Xeon guest that other jobs also loaded. Steal was below 1% unless a row says otherwise. The commands begin with
`bench payments --variant production --consumers 60`, and use one of these layouts:

| Layout | Options | Nodes |
|---|---|---|
| **Three** | `--nodes 3 --cores 2 --schema index-paid --warm-up 25s` | Each has all replicas and the index. Write p99 reaches 25 ms at about 5,000 payments/s |
| **Six** | `--cores 0 --threads 3 --set node.event_loops=1 --warm-up 20s` | Six nodes of one loop, whose other threads may use any core |
| **Pinned** | `--warm-up 20s` | Six nodes of one core |

**Pinned** was a bad choice. The compiler shares the only core with the loop, and often still had a backlog when the measurement began.
Three runs with it (`slow-node`, `add-nodes` and `overload`) were overloaded or late before their fault, at least two also because other jobs took their cores, and show nothing.

A write waits for an event loop about twelve times: for the claim, the commit and the in half. A read of the index waits up to five times. That factor explains most of what follows.

## Adding nodes

| Build | Layout, payments/s | Write p99 before; during, ms | Ratio | Timely checks | Errors | Duration, s |
|---|---|---|--:|--:|--:|--:|
| `52da3a6d` | Pinned, 2,000; steal 1.5% | 39; timeouts | 462 | 64.3% | 29,221 | 21 |
| `52da3a6d` | Six, 3,000; steal 3.6% | 77; timeouts | 242 | 65.8% | Over 70,000 | 20 |
| The moves of `36cb0b33` | Six, 3,000 | 34; 81 | 17.4 | 98.75% | 0 | 34 |
| The same, on a later build | Six, 1,500, scale 0.001 | 17; 42 | 2.47 | 100% | 0 | 28 |

The scale was 0.002 unless noted. A first run with four nodes showed nothing, because its two admin commands took 23 s to start. The scenario now cancels the drains before the run.

**The cause was the cold JVMs of the new nodes.** In the second row their other threads, mostly the compiler, used about 1.2 cores each, and their loops were saturated from the first move on. Two rules of `MovePlanner` made the cluster depend on them:

- Every new node took the shards in the same order. The first shards thus moved all three replicas at once, and had no warm node to lead or to form a majority.
- Each node received four replicas at a time, whatever its load.

Now the shards on the fullest nodes move first. Under live traffic a node receives one replica at a time, and one in 2 s while it has no spare capacity. The gains of the two changes were not separated.

The ratio still misses. In the third row it comes from two seconds in which the old nodes, whose loops were about 90% busy before, became saturated; their trigger was not found. In the fourth, 3 to 6% of the writes are late in most seconds.
The likely causes are the 131 changes of leader and the new leaders' cold code. **The limit** is the compiler: a node needs [about 15 s of CPU](warm-start.md), and compiles the leader's code only once it leads.

Wrong guess: that the moves quadruple the CPU per payment. The low rate does that, because the loops poll and batch less. Before any move, the old nodes' loops were on a CPU for 68% of the time at 1,500/s, and for about 75% at 3,000/s.

## Overload

Layout Three, scale 0.001, and three times the rate for 10 s of 25. There was no election in any run. Errors count each read of a check. Recovery is "over 7" if the run ended before three normal seconds.

| Build | Payments/s | Successful checks; writes per second | Timely checks; writes | Errors | Recovery, s |
|---|--:|---|---|--:|--:|
| `52da3a6d` | 6,000 | 9,658; 14,669 | 5,489; 98 | 297,100 | Over 7 |
| Retries follow the bulk target, `dd91bb3f` | 6,000 | 4,923; 10,871 | 3,490; 79 | 579,662 | Over 7 |
| Six reads per write | 6,000 | 7,175; 12,155 | 4,895; 58 | 435,556 | Over 7 |
| The same, and `admission.target_delay=1500us` | 5,000 | 8,606; 11,806 | 6,384; 389 | 232,271 | Over 7 |
| `a449813a`, profiled | 5,000 | 5,732; 11,838 | 3,381; 45 | 354,340 | Over 7 |
| Fewer routing requests and six reads per write, profiled | 5,000 | 11,591; 14,338 | 7,620; 115 | 93,156 | 7 |
| **`3ae3ec87`** | 5,000 | 14,945; 14,994 | 11,453; 408 | 703 | 1 |
| **`3ae3ec87`** | 6,000 | 13,939; 17,527 | 8,173; 176 | 105,857 | 7 |

The last rows also have unrelated changes of the same hour, so the gain of the routing change by itself is known only from the profile.
Three earlier runs of 10 to 15 s of overload used other layouts: Pinned had 8,673 timely checks of 18,000 per second and 8,082 with a draft of `dd91bb3f`, and in Six the generator was saturated.

**The clients made the overload worse.** A call that had waited for 200 ms made the Java client fetch the routing table every 10 ms, in case its leader had changed. An overloaded node queues calls for a second,
and routing requests bypass admission. HTTP/2 headers, the handler and output to clients took 28% of the loops' time, against 10% before the burst and 15% with the fix. Any disturbance that queued some calls thus sustained itself.
A node that answers other calls now causes one request in 200 ms. A silent node causes as many as before.

**Writes cannot be timely on a saturated loop.** The three stages of a write took 20, 11 and 21 ms, which is twelve times the target delay of 4 ms. A limit of 25 ms needs rounds of under 2 ms.
With a target of 1.5 ms they still took 35 ms together. Probably the least window of 32 and the cost of receiving the whole load keep a round near 3 ms. Only a write with fewer hops, or clients that send less, could meet the limit.

**Recovery lasts as long as the backlog of retries**, which uses the spare capacity: that is the refused work divided by that capacity, and at most the clients' timeout of 10 s.
At 5,000/s the burst barely exceeded the capacity, and at 6,000/s by a fifth. Checks were at least 95% timely from the burst's end on; only writes took 7 s.

| Guess | Result |
|---|---|
| Retries should yield like bulk requests | In the simulator, the mean latency beside 256 retrying writers fell from 14 to 6 ms, against 3.7 ms without them. With processes, 3,138 instead of 1,729 writes per second were timely after the burst, but errors doubled. Reverted in `a449813a` |
| Writes starve the checks, because a check has four reads and gets three turns | Six turns gained nothing |

## A slow node

Layout Six at 4,000 payments/s, with the scenario temporarily changed to `delay` faults of 3 s on alternating kinds of node.

| Slow node | Time since the bulk load | Late checks per fault | Late writes per fault | Until the leaders had moved |
|---|---|--:|--:|---|
| An index node, three faults | Either | 0 | As without the fault | |
| A replica node, two faults | Over a minute | 120, 135 | 1,823, 1,848 | About 0.45 s |
| A replica node, two faults | Under a minute | 609, 1,790 | 7,038, 9,464 | 2 s; not within the fault |

**The late checks wait for undecided writes.** The slowest ones spent 55 ms in `lagging_shard`: they read a vertex whose write the slow leader had sent but not yet reported as committed. That ends when the leadership moves.
In the simulator, the node counts as slow after 215 to 280 ms, and its shards have new leaders after 330 to 375 ms. **The limit** is that a pause of 100 ms must move nothing, and that the report and the transfer each cross the slow link.

**A bulk load delays the detection for a minute.** The logs show that it made most nodes slow in turn, and the [thresholds rise](admission.md#slow-nodes) with the number of lately slow peers, up to 3.0 and 3.8 of a measurable ratio of 4.
The earlier run on `box` with 99.42% had its first fault within that minute; whether its load had the same effect is unknown. A full run has it 90 s after the load. Raising the cap of the samples with the thresholds would
keep the detection time, but would also undo their purpose on shared machines, where it could not be tested.

A full run has six faults, and allows 300 ms' worth of late checks and 3 s' worth of late writes. One fault of the second row costs 32 ms and 0.46 s. The full run was not made.

## Background work

Layout Three. The ratio is that of the report.

| Scenario, build | Payments/s, scale | Write p50; p99 before → during, ms | Ratio | Duration, s |
|---|---|---|--:|--:|
| `import`, a draft of `dd91bb3f` | 5,000, 0.001 | 8.7; 21 → 11.3; 29 | 1.37 | 12 |
| `import`, `3ae3ec87` | The same | 9.3; 24 → 9.7; 27 | 1.11 | 9.7 |
| `snapshot`, `a449813a` | 5,000, 0.002 | 11.5; 26 → 58; timeouts | 629 | 15 |
| `snapshot`, fewer routing requests | The same | 10.8; 24 → 24.4; 77 | 3.17 | 9.8 |
| `snapshot`, also the slower snapshot reads; profiled | The same | 12.0; 67 → 13.9; 41 | 0.87, and about 1.7 against its undisturbed seconds | 13.7 |
| `snapshot`, `3ae3ec87` | The same | 9.8; 25 → 13.5; 50 | 2.03 | 15.6 |
| `index-build`, `a449813a` | 2,000, 0.002 | 8.0; 20 → 88; timeouts | 624 | 19 |
| `index-build`, `3ae3ec87` | 2,000, 0.001 | 7.4; 19 → 23.4; 113 | 8.64 | 11 |
| `index-build`, `index.build.rate=16MiB` | The same | 7.1; 33 → 13.6; 70 | 3.62 | 14 |

**An import** raises the loop delay to `admission.bulk_target_delay`, whatever it was before. Twelve waits of 0.7 ms are 8 ms, so the ratio is larger on a cluster with less load. That probably explains the earlier 1.81, whose p99 was only 22 ms.
About half of the first run's 12 s was the start of the command, in which nothing was imported; the other seconds had a write p99 of 25 to 32 ms.

**The least background share was no limit on small nodes.** A quarter of `stream.history.rate` is 32 MiB/s, and rows cost a core per 93 MB/s. Snapshot reads now have their own queue, whose rate follows the cube of the share, down to 2 MiB/s.
Log reads keep their rate, because they must gain on the writes. At the least rate, a node serves about 45 GB within `stream.snapshot.time.max`. What remains is the checkpoint of every replica that a snapshot starts,
which does not yield: it took 3.8 s of CPU, and the rows 5.4 s. The loops' wait for a core rose from 9 to 21%.

**An index build has the same cause, and is not fixed.** A quarter of `index.build.rate` is 64 MiB/s, and these nodes reached 13 MB/s. The build took 0.75 of each node's two cores, and the loops waited for a core for 35% of the time instead of 9%.
The same queue feeds an index node that returns or replaces a lost one, and the shards cannot carry its reads for long, so a lower least rate would trade one target for another. **The limit** is CPU: about 8 µs per edge and index node, which a
ratio of 1.5 would have to spread over several times the duration. Dedicated index nodes keep most of it off the replicas' cores; that was not measured.

**`bench reconnect`** passed when its baseline was overloaded, and now fails such a run. With `--nodes 3 --scale 0.001 --warm-up 25s --duration 40s --rate 3000 --operations PUT_VERTEX`:

| Build, cores per node | Write; check p99 before → in the storm, ms | Ratio | Resumed, s |
|---|---|--:|--:|
| `a449813a`, 2 | 17.8; 12.9 → 25.5; 21.0 | 1.63 | 2.19 |
| `3ae3ec87`, 3 | 11.8; 10.2 → 13.9; 12.8 | 1.26 | 1.38 |

The storm starts 19,200 subscriptions on the loops of the two surviving nodes. Each start counts as 16 KiB, so four loops need about 2 s at their initial rate. A higher rate would shorten that time and raise the ratio. The second run also had writes of up to 1.7 s, from a second before its crash on, which were not traced.

## Stolen CPU

Layout Three, scale 0.001. There was no election.

| Build, payments/s | Write p50; p99 before → during, ms | Late checks during it |
|---|---|--:|
| `a449813a`, 4,000 | 9.2; 28 → 88; 6,980 | 53% |
| `3ae3ec87`, 1,500 | 6.2; 17 → 24.4; 57 | 0 |

The first row is an overload: the loops needed 59% of their cores, and got 53%. In the second, each stage of a write took three to five times as long, and nothing was queued.

**The limit.** A thread that wakes finds its core stolen one time in three, and then waits for the rest of a slice of 2 to 6 ms. A write has about fifteen wake-ups in sequence, with those of the WAL threads. Drawn independently, they add 10 ms at the median and 24 ms at p99.
The write's own work also takes half as long again, so its p99 cannot be below about 35 ms. Five wake-ups add 12 ms at p99, which is why checks stay timely.

## Other runs

| Command | Result |
|---|---|
| `bench hub --nodes 3 --shards 12 --cores 2` | 28,233 queries/s on 120,000 edges, with a p99 of 6.2 ms |
| The `low-memory` command of [page-cache](page-cache.md#results), at 8,000/s and 85% | No election and no error. Check p50 rose from 3.1 to 4.2 ms, and p99 to 746 ms. The late checks fell into four of the twelve seconds, in which the WAL thread was 60 to 100% busy; the disk was shared |
| `bench repair` with one replica of 9.4M edges | Not completed within the 200 s that a run could have |

## Earlier runs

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
