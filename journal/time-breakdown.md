# Where the time goes at full size

## Question

`production` has never had a checked run on 30 machines with 600M edges. One 32-core machine cannot show three things, and they decide what to speed up:

1. Do the servers compute, send, wait for the disk or wait for each other, when each hop crosses a network and each node holds a tenth of the shards?
2. Which machines finish the load and the catch-up last, and why?
3. Do 600M edges with UUID keys fit 16 GiB machines at all?

The smallest cluster that answers this is the `fleet` profile itself: 30 servers of 4 cores, and six generators of 8.

## Method

One run of `bench payments --profile fleet --variant production` with 600M edges, TLS and 300 consumers, and a rack killed for 20 minutes. The machines are
shared AMD EPYC guests with 16 GiB, and their network is a user-space tunnel that uses their own cores. It carried at most about 70 MB/s per node.

Every 2 s, a script on each machine read `/proc/stat`, each thread's `schedstat`, the disk and network counters and the node's metrics. async-profiler
sampled every server for 12 s per phase, except in the load. **Sending** is TLS, HTTP/2, peer frames, socket calls and the tunnel. **Disk** is the WAL and I/O threads
and I/O wait. **Other** is the rest of the machine: interrupts, kernel threads and the script itself. Shares are of all four cores of the live servers.
The **model** sends only a design's messages, with no TLS, disk or graph. It ran on the same machines five minutes later.

## Before the traversal index

`71b525a1`, at **25,000 payments/s: half of the goal**, because that already left only a fifth of the cores idle. All 142M checked answers were right, no promise was violated,
2,015 requests failed, and 0.4 to 0.9% of the checks were timely. Request latencies are the medians over the seconds of the median generator.

| Phase | Took | Limit, and how it was counted | Half; 90%; last | Computing | Sending | Disk | Stolen | Idle | Other | Why the last were last |
|---|---|---|---|--:|--:|--:|--:|--:|--:|---|
| Load | 657 s | 170 s: the fullest node receives its 12 GB once | Servers all at 654 s. Loaders: 645; 657; 657 s | 33%, with in-process sending | 7%, the tunnel only | 5% | 13% | 34% | 8% | Waiting for others. Each loader writes to all shards, so all follow the slowest; leaders moved 2,390 times without a fault |
| Payments, all racks | 1,650 µs of CPU each, over the whole run | 173 µs: the sum of the parts with an index. The model's check p50 / p99 is 38 / 84 ms, and its write 14 / 43 | Check p50 / p99 86 / 199 ms; write 102 / 211 | 22% | 29% | 3% | 12% | 19% | 15% | Waiting for others: a check needs nearly every node, and loops that are bound to a core waited 1.0 core-seconds per second for it |
| Payments, a rack down | | The model: check 48 / 153 ms; write 15 / 79 | Check 139 / 459 ms; write 154 / 343 | 27% | 30% | 3% | 15% | 15% | 10% | More work. The three slowest nodes took 130 to 161 ms per request, and the fastest 70. They hold 7 replicas, and had 0.3 idle cores. 1,240 elections |
| The rack returns | 84 s until ready; 112 s until all lead | 14 s: 3 s to start, and 0.77 GB per node through the tunnel | Ready: 43; 59; 84 s. Leading: 50; 79; 112 s | 62%, with in-process sending | 8%, the tunnel only | 1% | 12% | 5% | 12% | More work: the last node has the most data, 12 GB. The one before it lost 0.9 cores to other guests |

What follows from it:

- **Machines are busy with communication.** Applying and evaluating writes is 4% of the process's CPU. Reads, their coordination and their barrier are 34%, and they cause most of the 43% that is sending:
  a payment takes 97 messages between nodes, and a node sends 9,000 packets and up to 64 MB per second. So each node must get less to do, by answering a check on one node.
- **The hops are a limit by themselves.** Their model has 16 to 30% late checks at 25,000/s. The model of an index has 0.25% at 50,000/s with all racks up, but 25 to 46% with a rack down,
  because a consistent read then needs every survivor.
- **Slow-node avoidance does harm when all nodes are busy.** It caused elections in every phase.
- **A returning node is limited by its CPU, not by the network.** It reads 7 to 11 GB of its own snapshots (a third of the process's CPU) and compiles (18%), while it receives only 13 to 29 MB/s.
  Applying the missed writes is 12%.
- **The data barely fits.** Replicas take 8 to 12 GB per machine, 1.2 to 1.8 times the documented budget. Major page faults stayed under 14 per second, except while peers read files for the repair.
  An index node therefore cannot hold replicas at this size.

## With the traversal index

Questions that one machine has left: does the index of 600M edges build, restart and fit on a 16 GiB machine, and where does the time go once checks have no hops?
The profile's 30 machines become 27 with replicas and three dedicated index nodes.

**The index did not fit.** The benchmark's declaration holds whole `transfer` edges, and takes 13.3 GiB. Two of the three nodes reached their limit of 13 GiB and dropped it, and the third was at 12.
They had also fallen minutes behind the load. Three machines of 8 cores and 32 GiB replaced them, so this run has **132 cores, 12 more than the profile**.

`a392e21b`, at the same 25,000 payments/s, on other machines, with heaps of 2 and 3 GiB and the rack down for only 10 minutes. All 92M checked answers were right and no promise was violated,
but **2.0M of 115M requests failed**, mostly with `OVERLOADED`. The index answered 97% of the covered traversals. The model was not run again.

| Phase | Took | Limit, and how it was counted | Half; 90%; last | Computing | Sending | Disk | Stolen | Idle | Other | Why the last were last |
|---|---|---|---|--:|--:|--:|--:|--:|--:|---|
| Load | 660 s | 190 s, as above for 27 nodes | Loaders: 648; 659; 659 s | 40%, with in-process sending | 8%, the tunnel only | 5% | 11% | 27% | 9% | Waiting for others, as before, but with 108 elections |
| Index build, without load | 180 s | 160 s: 19 GB through the tunnel at the best rate seen | 178; 180; 180 s | 42%, with in-process sending | 4%, the tunnel only | 0% | 6% | 41% | 7% | The network |
| Payments, all racks: replica nodes | 1,410 µs each on all nodes, over the whole run; 17 messages | 173 µs | Write p50 / p99 59 / 149 ms | 12% | 23% | 5% | 14% | 33% | 13% | Waiting for others: a write has three serial stages of 19 to 29 ms, and each takes 87 to 102 ms in the slowest 1% |
| The same: index nodes | 66% of the checks timely | The model: check 20 / 42 ms | Check 42 / 97 ms | 27% | 22% | 0% | 18% | 26% | 7% | A slower machine: one lost 3.3 of its 8 cores |
| Payments, a rack down: index nodes | 27% timely | The model, at twice the rate: check 37 / 121 ms | Check 63 / 997 ms; write 83 / 217 | 32% | 24% | 0% | 10% | 28% | 6% | Admission: the slowest 1% of reads spent 963 ms in its queue. The nodes refused 10,000 reads a second with 2.2 idle cores each |
| The rack returns: replica nodes | 50 s | 9 s: 3 s, and 0.43 GB | Ready: 30; 50; 50 s. Leading: 40; 52; 52 s | 62%, with in-process sending | 7%, the tunnel only | 2% | 12% | 7% | 10% | More work and a slower machine: 10.6 GB, and 0.6 stolen cores |
| Its index node | 239 s | About 45 s: 1 GB of feed, and 135 CPU-seconds of loading on 4 of its cores | One node | 36%, with in-process sending | 3%, the tunnel only | 0% | 5% | 53% | 3% | Only 41 shards came from checkpoints, and 23 were copied again. Why it idled was not traced |

What stands in the way now:

- **Machines mostly wait.** A typical index read runs for 0.04 ms, and waits 21 ms for its quorum round and 12 ms for a lagging shard. Loops wait 0.7 to 1.1 core-seconds per second for their own core while others are idle.
  So the coordination must change before the CPU matters: fewer waits per round trip, and loops that are not bound to a preempted core.
- **Admission refuses work that the nodes could do**, because its fixed target is below this network's normal latency ([admission](admission.md)).
- **An index node spends about 180 µs per check**, 45% of it on the index. One of them started 1.4 reads again for each answer. A card's payments still come from their shard, through the index node.
- **A returning index node takes eight times the goal of 30 s.**

## With the new admission, coverage and claim votes

`box` now passes `production` through a rack outage. It cannot show whether that holds where a round trip takes 10 to 20 ms:

1. Does admission still refuse work on idle nodes, and does a check still wait for more than one round trip?
2. Does an index with `newest` fit, keep up with the load of 600M edges, and restart sooner than in 239 s?

The cluster is that of the last run, with 132 cores, so that the figures compare.

`0dc2bc4d`, with `--schema index-newest`, 25,000 payments/s for 330 s, and a rack down for 150 s. **No request failed**, against 2% before. All 35M checked answers were right, and no promise was violated.
The generators had 18 to 71% timely checks; the worst one lost half of its CPU to other guests. The model was not run again. Here **other** includes the tunnel.

| Phase | Took | Limit, and how it was counted | Half; 90%; last | Computing | Sending | Disk | Stolen | Idle | Other | Why the last were last |
|---|---|---|---|--:|--:|--:|--:|--:|--:|---|
| Load, with the index following | 914 s | 190 s, as above | Loaders: 892; 914; 914 s | 41%, with in-process sending | | 4% | 17% | 23% | 15% | Waiting for others: a write waits 55 ms for its commit, and 706 ms for its in halves |
| Payments, all racks: replica nodes | 1,625 µs each on all nodes, over the whole run | 173 µs. The model's write is 14 / 43 ms | Write p50 / p99 73 / 199 ms | 18% | 11% | 4% | 21% | 28% | 18% | Waiting for others: the claim takes 29 ms, the commit 17 and the in half 25 |
| The same: index nodes | 65% of the checks timely | The model: check 20 / 42 ms | Check 40 / 82 ms | 31% | 10% | 0% | 19% | 29% | 11% | Waiting for others: 30 ms for the quorum round, and 0.5 ms for a lagging shard |
| Payments, a rack down: index nodes | 59% timely | The model, at twice the rate: check 37 / 121 ms | Check 42 / 90 ms; write 74 / 191 | 34% | 12% | 0% | 7% | 35% | 12% | The same: 29 ms and 3 ms. Other guests took less than in the row above |
| The rack returns: replica nodes | Over 160 s until each leads a shard | 5 s: 3 s, and 0.1 GB | 34 s; 110 s; not by the end | 46%, with in-process sending | | 3% | 20% | 18% | 13% | Not traced. In the run below, all took 30 to 50 s |
| Its index node | Not ready after 160 s | About 45 s, as above | One node | Not counted | | | | | | It discarded checkpoints whose following log had expired, and copied those shards again |

What stands in the way now:

- **Admission and lagging shards are no longer the limit.** What remains of a check is one quorum round, and that takes 29 ms although an idle round trip takes 2. Each node's loops wait about one core-second per second for a core, while
  a third of the cores idle and other guests take a fifth. So the next thing to try is loops that are not bound to a core, and fewer of them.
- **A write still takes three serial stages**, each about one such round trip.
- **An index checkpoint is useless once its log has expired.** Retention was 256 MiB per shard to fit the disks, and the checkpoints dated from the load. The index takes 19 GiB, and its checkpoints 22 GiB.

A first attempt with `745492bb` and `write.claim_votes` is void as a check of answers. One node's disk reached `disk.reserve` near the end of the load, four of six loaders stopped with `STORAGE_FULL`, and the run was started without noticing.
The checker then reported 25M wrong answers against a model of the whole data set. The run above repeated it on a complete load. Two things from it are worth following:

- With a rack down for 10 minutes, no request failed, 33% of the checks were timely, and the index node was ready 174 s after its launch.
- Index checkpoints left 1.3 GB free, far below the reserve of 5 GiB. They seem to ignore `disk.reserve`, which would matter on a node that also holds replicas.

## On `box`

`bench payments --profile box --variant production --rate 20000 --scale 0.005 --warm-up 25s --duration 45s`, `8b6f7cfa` and `74131ab1` alternately. No run passed, and none had a violation.
Other guests spoiled the first two rounds. Each round's wait for the host's CPUs was 1,064 and 1,081 s, 201 and 473 s, and 4 and 64 s; the second figure covers two runs.

| Build | Timely checks in three rounds, % | Server CPU per payment, µs | Failed requests in the last round |
|---|---|---|--:|
| `8b6f7cfa` | 0, 4.6, 79.7 | 639, 1,014, 993 | 174 |
| Three index nodes | 22.9, 44.9, 92.3 | 827, 876, 769 | 96,467 |
| Six index nodes, with `paid` | 26.4, 70.5, 72.9 | 843, 853, 904 | 334,595 |

The new build has two states at this rate. In one, nearly every check is timely, even through the rack's return. In the other, most requests are refused until they time out, and that lasts for seconds or to the end of the run.
Shedding with the clients' retries is the likely cause, but that was not isolated. It is the first thing to fix.

## Through the whole outage

`4fe69d1b` at 50,000 payments/s on 600M edges, with 24 replica nodes of 4 cores and three index nodes of 8, and a rack down for 20 minutes. [The run's page](fleet.md#the-whole-outage-035-of-the-requests-failed) has its failures and the model.
A script read the kernel's and the node's counters every 4 s. Here **sending** is only the loops' writes to sockets, with TLS; **disk** is the WAL, I/O and page threads and I/O wait; and **other** includes the tunnel.

| Phase | Took | Limit, and how it was counted | Half; 90%; last | Computing | Sending | Disk | Stolen | Idle | Other | Why the last were last |
|---|---|---|---|--:|--:|--:|--:|--:|--:|---|
| Load, with the index following: replica nodes | 860 s | 190 s, as above | Loaders: 845; 860; 860 s | 41% | 3% | 4% | 7% | 28% | 17% | Waiting for others: a write waits 43 ms for its commit, and 704 ms for its in halves |
| All racks: replica nodes | 792 µs per payment on all nodes, over the whole run | 173 µs. The model's write is 17 / 37 ms | Write p50 / p99 51 / 132 ms | 27% | 4% | 7% | 10% | 25% | 27% | Slower machines. The typical claim, commit and in half take 18, 10 and 18 ms; the slowest 1% also waits 143 ms for admission |
| The same: index nodes | 81% of the checks timely | The model: check 12 / 26 ms | Check 36 / 81 ms | 53% | 5% | 0% | 6% | 20% | 16% | Waiting for others: the quorum round takes 23 ms, and 53 in the slowest 1% |
| A rack down: replica nodes | | The model: write 18 / 46-60 ms | Write 53 / 188 ms | 31% | 4% | 5% | 7% | 28% | 26% | A slower machine, which lost 27% to other guests and is in eight shards' only majority. The slowest 1% waits 561 ms for admission, and 697 ms in its stages |
| The same: index nodes | 43% timely | The model: check 14 / 47-67 ms | Check 53 / 214 ms | 59% | 6% | 0% | 4% | 14% | 16% | More work: the quorum round takes 35 ms, and the slowest 1% waits 702 ms for admission. There were 11 repeated executions per 100 answers |
| The rack returns: replica nodes | 77 s until current; 149 s until each leads two shards | 20 s: 3 s, and 1.9 GB at the best rate seen, 115 MB/s | Current: 57; 77; 77 s. Leading: 61; 149; 149 s | 48% | 3% | 3% | 6% | 12% | 27% | Slower machines: the last two received their first data 10 s after the fastest. The last to lead also led no shard at times before the outage |
| Its index node | 168 s | 52 s: 3 s, and 5.7 GB of log at that rate | One node | 78% | 0% | 0% | 3% | 12% | 7% | Its CPU: all 64 checkpoints were usable, and were loaded after 85 s; the log took the rest |

Index nodes are now busy, so they must get less to do; replica nodes still mostly wait for each other and for their own cores. [The run's page](fleet.md#what-stands-in-the-way) has the measurements.
