# Thirty machines: packets are the limit

The [second series](#second-series-wake-ups-are-the-limit) supersedes the results and the default described before it.

All figures are single runs with TLS, on virtual machines that share their hosts. Servers have 4 cores, 16 GiB and 24 GB
of free disk; generators have 8 cores. The network is a user-space tunnel that uses the machine's own cores.
Between ten pairs, the median round trip was 1.6 to 4.6 ms (p99 3.4 to 9.8), and one connection carried 69 to 216 MB/s.
A busy server spent 0.5 to 1.1 cores in the tunnel and lost up to 12% to other guests.

Only the first run at 50,000/s reported violations; see below. **No run met the latency limits**, so there is no rated load for `fleet`.

## The defaults collapse

With one generator that also ran the 300 consumers, 6 nodes at 6,000 payments/s and 15 nodes at 7,500/s had a median
check of 0.8 to 1 s. Rates up to 28,000/s and 37,500/s gave timeouts, but no wrong answer.
A payment cost 7.4 network writes between 6 nodes and 19.8 between 15, for the same 41 to 43 messages: every loop
writes to every peer once per cycle, and a cycle does not get longer when the queue is in the network. The generator's
own tunnel was seen saturated in a later run, so these runs do not isolate the servers.

## `peer.batch.interval`

With this setting the loops of a node share one batch per peer, and send it at most once per interval.
Scale 0.02 on 6 nodes and 0.05 on 15, one generator that sends every 4 ms, one consumer of all shards,
`stream.linger: 50ms`, `log.batch.interval: 2ms`, 15 s measured:

| Nodes | Payments/s | Interval | Check p50 / p99, ms | Write p50 / p99, ms | Messages per payment | Network writes | Server CPU, µs |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 6 | 4,000, cold | 0 | 317 / 5,014 | 123 / 2,638 | 62 | 11.0 | 2,908 |
| 6 | 4,000, cold | 2 ms | 74 / 516 | 41 / 416 | 43 | 2.7 | 2,757 |
| 6 | 10,000 | 0 | 36 / 153 | 42 / 112 | 38 | 7.6 | 1,064 |
| 6 | 10,000 | 2 ms | 26 / 56 | 35 / 59 | 39 | 1.2 | 1,088 |
| 6 | 15,000 | 0 | 129 / 2,441 | 80 / 2,327 | 35 | 4.4 | 869 |
| 6 | 15,000 | 2 ms | 29 / 81 | 37 / 75 | 37 | 0.8 | 825 |
| 6 | 20,000 | 2 ms | 46 / 1,368 | 46 / 1,139 | 35 | 0.6 | 671 |
| 15 | 10,000, cold | 0 | 958 / timeout | 145 / 6,193 | 69 | 20.5 | 3,301 |
| 15 | 10,000, cold | 2 ms | 148 / 901 | 60 / 618 | 48 | 6.7 | 2,754 |
| 15 | 15,000 | 0 | 86 / 2,245 | 78 / 1,065 | 45 | 16.6 | 1,684 |
| 15 | 15,000 | 2 ms | 40 / 222 | 40 / 158 | 50 | 5.6 | 1,653 |
| 15 | 25,000 | 2 ms | 101 / 1,114 | 69 / 762 | 40 | 2.9 | 1,208 |
| 15 | 32,000 | 2 ms | 4,063 / timeout | 137 / timeout | 40 | 2.5 | 978 |

"Cold" is the first minute after a start, while the JVMs compile. The node's own CPU time does not change: the saving is
outside the process. The default stays 0, because the setting adds a hand-off and up to one interval to every message,
and it was not measured on loopback or on a physical network.

Wrong guess: that fixed per-message costs would decide. CPU per payment falls almost in inverse proportion to the rate, so
wake-ups and system calls dominate at these rates.

With `query.leader_confirmation: read_index` instead of `coordinator`, on 6 nodes with a 2 ms interval, check p50 / p99 was
63 / 154 ms at 10,000/s and 63 / 299 ms at 15,000/s, with the same messages and CPU.

## Thirty nodes with 600M edges

| Payments/s | Generators, consumers | Settings | Result |
|--:|---|---|---|
| 16,700 for 25 s | 10, 200 | Interval 3 ms | No failed request. Worst generator: check 67 / 1,720 ms, write 59 / 791 ms, delivery p99 1,036 ms. Per payment: 55 messages, 12.4 network writes, 2,810 µs |
| 50,000 for 240 s | 10, 300 | Interval 6 ms, `node.cycle_interval: 1ms`, 40 s of warm-up after a restart | Overloaded before the fault: check p50 3 to 7 s. Half of all requests failed, and there were 370 elections |

The first run was meant to be 25,000/s, but 5 of 15 generators missed the start time; its figures are corrected for that.
Both have ten consumer sets, twice the profile's deliveries. In the second, a rack was down for 120 s. Its nodes copied 2.3 GB and
were ready 64 to 113 s after the restart, most of them only after the load had ended. No node crashed, and
`verify --replicas-only` then passed on 607,864,460 edges in 33 s.

**The second run reported about 23,600 violations per generator.** An aborted start had sent its first 4 s of payments,
partly with other payment numbers, and they are not in the history file. The first findings fit that: the run's first writes
were answered `UNCHANGED`. The other findings were not traced. A 45 s repetition on a new cluster with 6M edges, also overloaded and with a rack down for 12 s, had 0 violations in 8.6M answers (30 undecided). It was not repeated with 600M edges.

Two later experiments tested that guess.

| Experiment | Result |
|---|---|
| Three local nodes, scale 0.005, 3,000/s, no fault | 0 violations |
| The same after a start that was killed 4 s into its warm-up | 31,725, of which 29,777 wrong answers; the first findings are `UNCHANGED` writes |
| The model alone at scale 1: 13M payments, one generator's 1.3M checks, and a history that lacks the edges of the first 10,000 payments, which is 4 s of a 40 s ramp to 50,000/s | 52,769 wrong answers. With half of the requests failing, as in the run, that predicts 26,000 |

So the aborted start alone produces these findings in about the reported number. The run's records are gone, so a few other
violations among them cannot be excluded. The benchmark now refuses a cluster that holds writes that its history lacks.

## Open: a returning rack overloads the cluster

On 15 nodes at 10,000/s, a rack was down for 60 s. Check p99 per second reached 0.8 s at the kill, and was mostly 80 to 200 ms
while the rack was down. It was 4.8 s after the restart. The nodes were ready after 21 to 38 s, and from 20 s until the run ended 40 s later,
requests timed out. There was no violation. The likely cause is that JVMs that have not compiled their code take back leadership.
Under overload, shards also report `NO_QUORUM` without any fault.

## Loading 600M edges

Five generators wrote 522M of the 640M elements in 650 s (0.8M/s), and then got `STORAGE_FULL`. Snapshots took 5 to 7 GB per
node, and logs the rest. The file system reported 252 GB with 24 GB available, and `log.retention.size: auto` keeps at least
1/16 of the disk. That minimum stays: without it, another program that fills the disk would expire consumers' tokens.
`admin retention --size 512MiB` freed the space.

The loader cannot resume, so a temporary change skipped the finished labels. The other 270M edges took 185 s (1.5M/s, on a
later build; more than half replaced an equal edge). After SIGKILL of all 30 nodes with 522M elements, every shard had a
leader within 22 s. A client of the later build was refused by the earlier servers for an unknown field: upgrade servers first.

## Faults

Six nodes of 2 cores in three racks, 64 shards, scale 0.002, 30 consumers, default settings. A power loss drops unsynced
writes and the witness. Four checked runs had 0 violations in 2.1M answers, and `verify` passed after them.

| Fault | Payments/s | Highest write p99 of one second |
|---|--:|---|
| Power loss of a node | 200; 1,000 | 0.8 s; 1.1 s |
| Power loss of a rack | 200 | 1.0 s |
| Power loss of a rack, 30 s after a node of another rack restarted | 1,000 | Timeouts until the next fault, 40 s later |
| Power loss of all nodes | 200 | Timeouts; writes resumed 61 to 64 s after the restart (three runs) |
| One rack cannot send to the others | 200 | 1.0 s |
| One rack cannot receive from the others | 1,000 | 1.7 s |
| One rack is cut off, also from clients | 1,000 | 1.0 s |
| A node's disk is limited to 20 operations/s | 1,000 | 0.6 to 0.8 s for all 20 s: a slow disk is not masked |
| Clock of a node +1 h; of a rack -1 h; and back | 1,000 | 0.25 s, as without a fault |
| A machine is destroyed and replaced by an empty one | 1,000 | 0.7 s; 32 replicas were repaired 21 s after its start |

**Open: recovery of a whole cluster under load is slow.** The processes listened after 5 to 9 s, and then both cores were
saturated by retried requests, compilation and the opening of 32 replicas. Normal priority for the compiler did not help,
nor did normal priority for background threads. Without load, every shard had a leader after 19 s.

## Not run in the first series

The 20-minute outage, `full-fanout`, a search for the highest rate on 30 machines, and repetitions.

## Second series: wake-ups are the limit

These runs came after one read call per node and hop, on the same kind of machines, always with 300 consumers. Latencies are
p50 / p99 in ms. [Performance](../docs/performance.md) has the 20-minute outage and the steady rates. All five checked runs with
600M edges had 0 violations, including an overloaded one.

### The loader starved itself

Three of five loaders failed after 2 minutes with `OVERLOADED` or a timeout from shard 0, which holds the largest merchant and
had 3.5 times the median shard's changes. The loaders' only limit was 960 requests of 256 KiB in total, which far exceeds one shard's
8 MiB of uncommitted entries. They now have 16 per shard. The two survivors took 301 s, and the other three shares then took 281 s,
with default retention and 11 to 14 GB of each disk free. Five loaders at once were repeated only with 60M edges (63 s).

### `peer.batch.interval: auto`

The first version passed each batch to the writing loop as a task, which could wake it, and had a timer per peer. Loops now append
under a lock, and the writing loop serves all its peers in one wake-up. The two versions were not compared.

The default follows the number of peers. The measured round trip was rejected without a trial: it includes the loops' own pacing,
so it would rise with load, and a distant network is not necessarily short of packets. The price is that small clusters on
a slow network need the setting:

| 6 nodes, payments/s | Check with 0 | Check with 2 ms | Network writes per payment |
|--:|--:|--:|--:|
| 15,000 | 66 / 309 | 50 / 172 | 2.8, 0.7 |
| 17,500 | 88 / 610 | 67 / 326 | 2.3, 0.6 |
| 20,000 | 147 / timeout | 72 / 342 | 2.1, 0.5 |

A temporary build switched variants every 8 s in one run on 30 nodes at 30,000/s, with 4 loops. Its base had a 3 ms interval for
peers and for each client's responses, and lingered at least 20 ms. 77 checkpoints after the import made the run noisy.

| Variant | Check | Write | Packets sent per second by one node |
|---|--:|--:|--:|
| Base, twice | 82 / 558, 77 / 373 | 62 / 249, 66 / 293 | 10,900, 11,600 |
| No interval for responses | 89 / 776 | 58 / 342 | 11,700 |
| Default linger | 68 / 310 | 57 / 197 | 11,300 |
| `node.cycle_interval` 0; 1.5 ms | 70 / 486; 62 / 245 | 54 / 260; 63 / 181 | 11,800; 11,700 |
| Both intervals 1 ms, linger 10 ms | 76 / 263 | 70 / 184 | 17,400 |
| Both intervals 2 ms; 5 ms | 84 / 835; 62 / 1,536 | 67 / 454; 53 / 1,798 | 13,300; 8,800 |
| No intervals, default linger | 121 / 493 | 118 / 347 | 21,400 |

Only the last median stands out, so the interval for responses and the minimum linger were dropped.
`log.batch.interval` of 3 ms against 0, alternated three times in the next run, gave a median write of 52, 51 and 52 ms against
47, 51 and 52, and 1.16, 1.22 and 1.13 cores against 1.20, 1.30 and 1.16. The setting was removed.

### Fewer loops than cores

With 4 loops, rescheduling interrupts and context switches were the largest items of the profile, and the busiest machines had
the most stolen time. At 30,000/s a node used about 1.6 cores with 4 loops and 1.15 with 2, and checks took 77 / 373 against
49 / 157. The first run also had more checkpoints, so the gain is overstated. Later runs used 3. The default stays one per core,
because an ordinary network has no tunnel thread that preempts the bound loops.

### A saturated loop starved its own Raft messages

In the first run at 50,000/s, a test suite was running on one server by mistake. A shard that it led answered `NO_QUORUM`,
deliveries were up to 47 s late, and the node promoted 4.8 GB to its old generation. The code allowed exactly that: a loop gave
tasks from other loops 500 µs per cycle, however long it spent on sockets and reads, and their queue has no bound. With shared
batches most messages arrive as such tasks. The time now grows by 250 µs per cycle while a backlog lasts.

A unit test checks that the backlog stays bounded. The cause of the 47 s is inferred, not confirmed: the next run at 50,000/s had no failed request,
but also no competing process. Six nodes overloaded at 25,000/s still delayed some deliveries by over 9 s.

### Open

- One slow machine sets the tail. During the outage one server lost 1.3 cores to other guests, at the times when a second test
  cluster was under load. It kept its leaderships, and check p99 was above 3 s for about 60 s in total.
- The rack's repair took 55 s with 0.2 to 0.5 idle cores on the restarted machines. They opened their last replica only after 23 to 34 s,
  so most repaired in two waves. One generator's worst second came 4 s after the restart, about when they began to listen; it was not traced.
- While a node starts, `LinkMonitor` can choose a relay to it and warn about the network, although its connections are only incomplete.
- Not run: a rack outage above 30,000/s, the default number of loops on the final build, and repetitions.

## Third series: the quorum round

On `box` a check takes 5 ms and a write 10. On 30 machines they took [40 and 73 ms](time-breakdown.md#with-the-new-admission-coverage-and-claim-votes), twice and five times the model's medians.
One machine cannot show why, because its nodes have five peers, no packet gap, and no network that competes for their cores. The questions:

1. Which wait makes a quorum round take 29 ms: loops that are bound to a preempted core, the gap between frames, the wait for a frame's acknowledgement, or the probe interval?
2. What do 50,000 `production` payments/s reach through a rack outage, beside the model on the same machines?

Those waits depend on the number of peers, so the smallest cluster that answers this is the profile itself, but a tenth of the data suffices: 24 replica nodes of 4 cores, three index nodes of 8, and six generators of 8.
A temporary build switches the variants every few seconds within one run.

The build was `52da3a6d` with the switches, with 60M edges, `--schema index-newest`, TLS and 300 consumers. Cells are the median second's p50 / p99 in ms, for each window of 6 or 7 s in order.
Other guests took 7 to 11% of the replica nodes' cores, and 3 to 25% of the index nodes'. No request failed, and there was no violation.

| 25,000/s | Check | Write |
|---|---|---|
| Unchanged | 21/46, 29/66, 23/54 | 35/77, 35/91, 37/99 |
| Loops not bound to a core | 21/44, 31/72, 26/62 | 36/70, 37/104, 38/82 |
| No wait for acknowledgements | 21/58, 27/57, 19/45 | 31/63, 33/122, 37/98 |
| The same, with half the gaps, and none to index nodes | 26/76, 21/49, 18/44 | 26/56, 30/108, 28/55 |
| No polls between cycles | 30/72, 22/49, 22/51 | 34/73, 40/102, 40/82 |
| The same, with cycles of 1.5 ms | 29/67, 27/59, 32/73 | 50/105, 55/128, 58/140 |
| WAL syncs 3 ms apart | 32/66, 23/58, 27/58 | 36/93, 41/139, 41/105 |

| 50,000/s | Check | Write |
|---|---|---|
| Unchanged | 23/47, 21/48, 25/58, 25/49 | 38/69, 40/95, 40/79, 42/86 |
| **No wait for acknowledgements** | 21/48, 20/48, 22/45, 25/50 | 35/58, 37/79, 37/71, 40/94 |
| The same, with half the gaps | 23/48, 22/50, 24/50, 24/48 | 37/83, 35/95, 39/90, 36/119 |
| The same, with no gaps | 20/45, 22/49, 23/47, 26/53 | 36/85, 36/94, 35/82, 40/92 |
| Another run: unchanged, with 2 loops on replica nodes and 5 on index nodes | 36/73, 43/103, 35/80, 35/69 | 48/112, 51/112, 48/126, 57/106 |
| The model between those runs, with gaps of 2 ms and two commits; two windows, median generator | 10/27, 10/22 | 14/38, 14/32 |

A last run of 240 s at 50,000/s had a rack down in windows 5 to 8, and returning in 9 and 10. Over all variants, its generators had 67 to 89% timely checks.

| Check p50 / p99 | All racks up | A rack down | Returning |
|---|---|---|---|
| Unchanged | 28/63, 30/63, 26/48, 26/51 | 42/88, 30/61, 31/57, 38/73 | 41/106, 31/74 |
| No wait for acknowledgements | 24/45, 26/46, 25/48, 27/52 | 36/91, 41/105, 32/78, 28/57 | 46/107, 31/87 |
| The same, and a thread that wakes on each loop's core every 500 µs | 31/62, 33/62, 33/130, 28/58 | 50/116, 45/125, 30/66, 32/81 | 88/901, 32/71 |
| The same, and loops at a nice value of -5 instead | 26/52, 24/45, 26/52, 30/66 | 38/88, 38/77, 29/62, 32/69 | 47/98, 26/55 |

- **Binding was a wrong guess.** Unbound loops waited as long for a core, about as long as they ran. Fewer loops halved that wait, and made requests slower.
- **The acknowledgements no longer pay for their code, and are deleted.** They were built when a check had three hops. Without them, a write's median was lower in 16 of 17 pairs of windows,
  by 4 ms on average, and a check's in 10, by 1 ms. With a rack down the difference is within the noise. Nodes send a fifth more packets.
- Shorter gaps help writes only at 25,000/s, and cost a quarter more packets, so the gaps stay.
- No single wait explains the distance from the model. A typical check spends 16 of its 23 ms in the quorum round. A write spends 14 ms on its claim, 7 on its commit and 13 on its in half, and the model has only two of those stages.

## Fourth series: the whole job

The user's job has never run: 600M edges, 50,000 `production` payments/s, and a rack down for 20 minutes, within the profile's 120 cores. One machine holds a twentieth of that data. The questions:

1. Do the replicas and the index fit, and do the survivors carry that rate for 20 minutes without a failed request or a wrong answer?
2. How long does the rack need until full service, now that [index checkpoints stay usable](index-restart.md)?

The smallest cluster that answers this is that of the third series. It runs once, with the model directly before it.

That run collapsed, and was repaired while it ran. So one question remains, on the same cluster and data: does the fixed build, started afresh, pass through the loss of a rack without collapsing?

Both runs had `--schema index-newest`, TLS, 300 consumers and `log.retention.size: 640MiB`. Some machines had older processors than in the third series. The load took 917 s, and all six loaders succeeded.

### The first run collapsed

`c9357b23` ran with heaps of 2 and 3 GiB, below the defaults of 3.2 and 6. Before the kill, 86% of the checks were timely. After it, hardly any check succeeded for 16 minutes.
Two defects sustained that, and both are fixed: [unbounded fallbacks from the index](bugs/index-fallbacks-sustain-overload.md), and [repeated in halves](bugs/mirror-retries-flood-a-returning-shard.md), which killed one survivor three times.
The run at a tenth of the data had not shown either. The fixes were tried by redefining classes in the running nodes, so this run is no benchmark of any commit.

| Seconds | State | Timely checks | Check p50 / p99 | Write p50 / p99 |
|---|---|--:|---|---|
| 0-90 | All racks up | 86% | 38 / 66 | 59 / 116 |
| 90-320 | A rack down | 0% | Timeouts | 467 / timeouts |
| 320-1,030 | Fallbacks bounded; one more node dead or restarting | 0.6% | Timeouts | 387 / timeouts |
| 1,050-1,290 | Both fixes; the rack still down | 18% | 88 / 5,046 | 75 / 164 |
| 1,290-1,500 | The rack returns | 4.5% | 122 / timeouts | 83 / 293 |

126M requests failed, 4.2M of them with an unknown outcome. **All 192M answers were right, and no stream or other promise was violated.**
After 20 minutes, the rack's replicas were current 119 s after their launch, and led their share after 159 s. Its index needed over 250 s, because it copied eight shards again.

A wrong guess on the way: that the index should stay ready while a shard is up to 30 s behind. That changed nothing visible, and was not kept.

### The second run did not

`48260a4d`, with both fixes, started afresh on that data with heaps of 3 and 4 GiB. Its index was ready 48 to 53 s after the launch of all nodes. The rack was down for only 10 minutes,
because the generators' memory also had to hold the first run's writes. Latencies are those of the median second, in ms. The model ran in five windows of 11 s, seven minutes before the kill.

| Seconds | State | Timely checks | Check p50 / p99 | Write p50 / p99 | Replica nodes idle; stolen | Index nodes idle; sent per node |
|---|---|--:|---|---|---|---|
| 0-90 | All racks up, four minutes after the launch | 37%; 1 to 79% by generator | 60 / 124 | 104 / 351 | 16%; 10% | 26%; 74 MB/s |
| 90-690 | A rack down | 37% | 57 / 144 | 73 / 162 | 21%; 8% | 16%; 116 MB/s |
| 690-800 | The rack returns | 15% | 70 / 305 | 81 / 246 | 14%; 9% | 13%; 116 MB/s |
| 800-960 | All racks up | 77% | 41 / 81 | 72 / 194 | 15%; 9% | 24%; 84 MB/s |
| | The model, all racks up | 93-99.9% | 18-27 / 37-73 | 21-23 / 50-65 | | |
| | The model, a rack down | 82-84% | 29-31 / 107-108 | 22 / 93-99 | | |

Over the whole run, 41% of the checks were timely, and the generators' check p99 was 4.6 to 10.5 s. Of 240M requests, 1.28M timed out, 1.08M were refused, and 1,706 writes had an unknown outcome.
No node died, all 196M answers were right, and no promise was violated. A payment cost 892 µs. The rack's replicas were current and led their share 77 s after their launch, and its index was ready after 105 s.

**The limits are missed, and so is a p99 within 1.25 times the model's.** The model misses the limits too. What remains:

- **Two index nodes cannot carry this rate on these machines.** Each sends 116 MB/s through a tunnel that shares its cores, with a sixth of them idle. The model has an index on every node, so it has no such limit.
  Six index nodes would fit the profile only with fewer replica nodes, whose disks are too small for that.
- A typical check waits 35 ms for its quorum round. A write takes 27 ms for its claim, 15 for its commit and 26 for its in half.
- Reads that other nodes forward to an index node, and those of an index that is not ready, still go to the shards without a bound.
- The 20-minute outage has not run on the fixed build. Neither has `relaxed`.

## Fifth series: the whole outage

The last run failed 1% of its requests, and its rack was down for only 10 minutes. On one machine, [a congested link of the index nodes](index-fallbacks.md) fails reads in the same way, and that is fixed.
A check's response is also 30% smaller. One machine cannot show whether that was the only cause, because it has neither the data nor the network. The questions:

1. Does any request fail with 600M edges at 50,000 `production` payments/s, while a rack is down for 20 minutes and returns, and why?
2. How far is p99 from that of the model on the same machines?

The smallest cluster that answers this is that of the fourth series. It runs once.

| Other layouts within 120 cores | Why not |
|---|---|
| Six index nodes of 6 cores, and 21 replica nodes | A node would hold up to ten replicas: about 14 GB of snapshots in 16 GiB of memory, and with their logs all of its disk |
| Six index nodes of 4 cores, with `--schema index` | An estimated 10.9 GB of index and the heap leave no slack in 16 GiB. Each card's payments would come from a shard, and still pass the index node's link |

Requests failed in that run, and their causes were fixed while it went on unchanged. So one question remains, for five minutes on the same cluster and data: do they still fail with those fixes?

### The whole outage: 0.35% of the requests failed

`4fe69d1b`, with `--schema index-newest`, TLS, 300 consumers, default heaps, `index.memory.size: 24GiB` and `log.retention.size: 640MiB`. The generators also logged their failures every 5 s, and had the compiler's trap limits of
the servers. [The table of times](time-breakdown.md#through-the-whole-outage) is of this run. Latencies are those of the median second, in ms. The model had gaps of 2 ms and two commits, and ran in five windows of 10 s, three minutes before the run.

| Seconds | State | Timely checks | Check p50 / p99 | Write p50 / p99 | Stolen: replica; index nodes |
|---|---|--:|---|---|---|
| 0-90 | All racks up | 81% | 36 / 81 | 51 / 132 | 10%; 6% |
| 90-1,290 | A rack down | 43% | 53 / 214 | 53 / 188 | 7%; 4% |
| 1,290-1,460 | The rack returns | 55% | 48 / 212 | 50 / 203 | 5%; 1% |
| 1,460-1,530 | All racks up | 77% | 39 / 90 | 48 / 372 | 7%; 2% |
| | The model, all racks up | 99.7-100% | 12-13 / 25-38 | 16-18 / 35-46 | |
| | The model, a rack down | 97.0-99.4% | 13-15 / 47-67 | 17-19 / 46-60 | |

Over the whole run, 48% of the checks were timely; check p99 was 6.1 to 7.2 s, and write p99 1.2 s. A payment cost 792 µs. No node died, **all 311M answers were right, and no promise was violated.**
Of 390M requests, counting a check as four reads, 1,363,263 failed. 46,996 of them were writes with an unknown outcome. None failed before the kill, or in the last 890 s, which include the rack's return.

| When | Failed reads | Failed writes | Cause |
|---|--:|--:|---|
| The 45 s after the kill | 544,667 | 125,451 | [The index's excess flooded the slowest survivor](bugs/index-excess-floods-a-survivor.md) |
| 240-275 s | 534,340 | 86,783 | The same, after other guests took a tenth of the faster index node |
| Otherwise, until 635 s | 92 | 71,930 | Mostly [the least admission window on a slow machine](bugs/least-window-refuses-writes.md) |

Of these, 88% were `OVERLOADED`, and 11% had no answer in time. 3,146 reads got `NO_QUORUM`, presumably from the flooded node's shards, and about 8,400 met the limits on the memory, page waits and size of reads.
Other guests took 13 to 46% of that node, in periods of two minutes.

### With the fixes: 13 reads failed

The same build with only `20ab4b9a` added, restarted on that data. The rack was down from 45 to 315 s of 330. From 190 to 260 s, three busy processes ran on the formerly slowest survivor, because the hosts had become calmer.

| State | Timely checks | Check p50 / p99 | Write p50 / p99 | Stolen: replica; index nodes |
|---|--:|---|---|---|
| All racks up | 85% | 33 / 84 | 38 / 97 | 4%; 2% |
| A rack down | 65% | 41 / 109 | 44 / 128 | 3%; 1% |
| The model three minutes later: all racks up; a rack down | | 10-12 / 22-100; 10-13 / 23-69 | 14-16 / 30-105; 14-16 / 29-78 | |

**13 of 90M requests failed**, all of them reads that were refused until their timeout. All 72M answers were right, and no promise was violated. Check p99 was 0.7 to 0.8 s over the whole run, and write p99 0.3 s.
The 13 came from one overload of both index nodes, about 30 s after the kill, which ended by itself within 12 s. Its trigger was not found. The kill and the busy processes failed nothing.

**That is no fair comparison:** other guests took less than half as much, and the first build also failed nothing for its last 890 s. The four changes were not measured one by one, and the fixed build has not run for 20 minutes.

### What stands in the way

**Both targets are missed:** requests fail, and the median second's p99 is at least twice the model's in the long run.

- **Two index nodes have no spare CPU at this rate.** With a rack down their loops ran for 61% of the time and waited 19% for a core; the tunnel and the kernel took 16%. One answered twice as many reads as the other, which had the same number of cores.
  Their links are no longer the limit: they sent 54 and 111 MB/s. On the faster one, reads took 54% of the process's CPU and the feed 15%.
- **The shards cannot take more than a few percent of the checks.** 600 reads a second per node doubled its messages, and the slowest survivor sets the limit for all.
- **A saturated loop's admission window oscillates** between 32 and 2,048 within a second, while the machine is a tenth idle. A read's cost comes a quorum round after its start, and the window changes every 25 ms. This was not changed.
- **Rounds are slow without any overload.** A quorum round takes 23 ms with all racks up, and a write's stages 18, 10 and 18 ms. The model's whole check takes 12, and it has no claim. Replica nodes' loops wait as long for a core as they run, and the tunnel and kernel take 27%.
- Replica nodes waited for snapshot pages about 800 times a second each, with hardly any major fault. That was not traced.
