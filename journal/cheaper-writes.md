# Cheaper writes

## Problem

Once checks run on an index, writes limit the rated load. The goal was 60,000 `production` writes/s on `box`, also with a rack down, at a p99 of 25 ms and 100 µs each.
**It is missed.** Such a write costs 287 µs on six nodes and 191 µs on four, with its share of 300 consumers, and its p99 is 30 and 25.5 ms.

## Method

A temporary build switched its parameters through a shared file within one run, every second or so. Runs used `box` on a quiet 32-core machine, scale 0.005, and only the writes of
`--variant production`. A figure is the median of about three windows of 0.6 s. Medians repeat within 1 ms and CPU within about 5%, but one stall decides a p99. Other guests took under 2% of the CPU.
The old parameters ran on the new build. The data is too small for checkpoints, so their spikes are not measured.

| 60,000 writes/s | Six nodes: µs | p50 / p99, ms | A rack down: µs | p50 / p99, ms |
|---|--:|--:|--:|--:|
| As in 0.3.0 | 318 | 17.8 / 29.6 | 210 | 16.6 / 28.9 |
| Only the votes on claims | 331 | 15.9 / 33.9 | 208 | 14.1 / 26.0 |
| Only the new pacing | 289 | 20.4 / 36.6 | 176 | 19.3 / 28.3 |
| **Both** | **287** | **16.6 / 29.8** | **191** | **16.6 / 25.5** |
| Both, with `wait_for: SOURCE` | 295 | 11.6 / 27.1 | 193 | 10.7 / 17.1 |
| With `request_id_is_unique` | 269 | 12.8 / 24.3 | 169 | 12.6 / 20.1 |
| With both options | 263 | 6.4 / 16.0 | 173 | 6.7 / 11.1 |

With checks, 35,000 payments/s saturated an early build of the index, and neither change made a difference there (565 to 573 µs, p50 22 to 24 ms).

## Where the time goes

The guess was that cost follows the commits. It follows the packets: one commit instead of three saves a tenth of the CPU. Shares are from a profile of six nodes with two loops each at 30,000/s, before
these changes and with a 3 ms entry interval, in which 17% of the samples had no stack. Floors are estimates.

| Part | Share | µs of 268 | Floor | Why it is higher |
|---|--:|--:|--:|---|
| Writing to clients and consumers | 12% | 32 | 15 | 60 clients times 6 nodes leave one packet per write |
| Writing to peers | 10% | 25 | 5 | Each loop writes to each peer in each cycle |
| Reading all sockets, TLS and HTTP/2 | 17% | 45 | 15 | The same packets |
| Six applies, and the streams' cache | 12% | 33 | 12 | Entries of one or two changes find a shard cold |
| Validation, claims, evaluation, mirrors and replies | 11% | 29 | 10 | Spread over many methods |
| WAL and segments | 6% | 15 | 7 | |
| Raft, timers, sleeps and hand-offs | 8% | 21 | 5 | Per cycle |
| Collector and compiler; no stack | 3%; 17% | 53 | 2 | |

So 100 µs needs fewer packets, and each way to get them makes a write wait longer.

## Pacing

An edge waits about 13 times for a loop. Every variant below lies near one curve, on which 1 ms costs 5 to 30 µs. The first row had 0.6 ms cycles, and a sync and responses in every second one.

| Variant, with claims committed first | Six nodes: µs | p50 / p99, ms | A rack down: µs of loops and WAL | p50 / p99, ms |
|---|--:|--:|--:|--:|
| As in 0.3.0 | 319 | 16.9 / 36.6 | 187 | 15.3 / 23.7 |
| `log.entry.interval=3ms` | 290 | 19.2 / 31.7 | 178 | 18.7 / 26.1 |
| One connection per peer | 273 | 19.6 / 32.6 | 173 | 19.1 / 33.3 |
| That, with 0.3 ms cycles, and frames 0.55 ms apart | 290 | 16.2 / 26.2 | 189 | 16.8 / 30.0 |
| That, with a node's loops and WAL on one 0.5 ms grid | 299 | 16.6 / 34.8 | 186 | 15.4 / 22.7 |
| **1 ms cycles, each with a sync and responses** | **266** | **18.4 / 29.7** | **161** | **18.2 / 25.0** |
| That, with a node's loops on one grid | 287 | 18.6 / 35.8 | 176 | 18.3 / 25.1 |
| That, with all nodes on one grid | 281 | 18.9 / 31.2 | 173 | 17.8 / 24.3 |

One interval for everything beats a short cycle with slower timers behind it, and is simpler. Aligned cycles were expected to remove the waits between loops, and did not. A client that sent all its
writes to one node saved 3%, and added 0.6 to 2.6 ms.

**Pacing by rate.** Quick requests never reached 24 unanswered ones. At 15,000 writes/s with both options, six nodes then used 18 of their 24 cores. Pacing by rate cut 1,178 µs to 603, and
p99 from 19.5 to 6.5 ms; the median rose from 2.2 to 3.8 ms. A rate alone is a bad signal, though: it would pace eight threads that each wait for their response down to a fraction of their throughput. So
pacing by rate starts only above half utilization, ends when the rate falls, and the old threshold stays. The first version took its reference rate while the average was still rising, and so never
noticed the fall; its unit test found that. The fleet and its longer frame gaps were not measured.

**The interval at lower load.** The runs above let it grow from 0.5 to 1 ms with the rate per loop. Against release 0.3.0 at 8,000 writes/s on three nodes with two loops, that cost more: 473, 425 and 502 µs against 476, 371 and 372.
It now grows from 0.6 to 1 ms with the utilization, which reaches its end at about the load of the first table; that table was not repeated. The same comparison then gave 434, 483 and 357 µs against 379, 416 and 443, and
medians of 12, 14 and 26 ms against 19, 19 and 18. That machine had more runnable threads than cores, so neither series shows a gain. With 12 payments in flight, two pairs of runs gave 2,151 and 1,663/s against 1,589 and 2,364.

## Taking the claim off the commit path

Two bodies with one id must meet before either is proposed, because a new leader may commit any proposal. So one round trip stays, which is the 4 ms between the default and unique ids.

| Option | Verdict |
|---|---|
| The source replicates the write in parallel, and holds back its commit index | A refusal must truncate the log, with the innocent writes behind it. A failover of one home shard would stall every shard |
| The source logs an intent in parallel, and then both halves commit together | The in half needs the out half's sequence first, and a refused intent would leave a gap in the stream |
| The home leader answers from memory | Measured as the bound, with a 3 ms entry interval: 4.2 ms less. A deposed leader accepts reused ids, which was [a bug](bugs/reused-request-id-applied.md) |
| That, and a new home leader fences all shards and searches their outcomes | Each election would need every shard |
| **The leader and a witness vote from memory, and a new leader collects the witnesses' claims** | Chosen. 1.9 to 3.8 ms less, for three more small messages and 0 to 15 µs |

The idea is that of the witnesses in CURP (Park and Ousterhout, NSDI 2019). A majority suffices here, because an id with two recovered bodies can go to neither.
[The write path](../docs/internals/writes.md#starting-before-the-claims-commit) lists the invariants. The price: if both voters lose their memory before the claim reaches a disk, an unanswered
write has run without a recorded claim until its retry. A write that is in flight when its home shard loses the majority could already go unchecked.

**The votes are off by default.** An independent tester (model) sent pairs of concurrent requests with one id while single nodes failed. With votes, both were refused in 55 of 129,409 pairs;
release 0.3.0 never did that in 37,463. A default must not weaken a guarantee for 3 ms, so the default is the row "Only the new pacing" above.

**The second commit stays.** An acknowledged edge must be visible to a majority of the target's replicas, which takes the same legs with or without their sync. [mirrors.md](mirrors.md) has the unsafe overlap.

## `wait_for: SOURCE`

A plain delete skips a source shard that does not answer, because its undelivered edges are unacknowledged. The option breaks that reasoning.

| Option | Verdict |
|---|---|
| Every delete of in edges needs every shard | Costs availability to users who never use the option |
| The delete leaves a tombstone for late mirrors | It cannot tell an edge that was acknowledged before the delete from one after it |
| **A source acknowledges early only after the target has logged a notice** | Chosen. One call per pair of shards and term |

The first version kept a notice forever, so a single write changed all later deletes. It is now withdrawn after an idle time. Holding mirrors for 20 ms gains nothing measurable (263 against 267 µs; 173 against 173): a
pair of shards has 15 per second. It stays because it costs one timer per shard, and clusters with few shards get real batches.

## Planted faults

| Fault | Simulator | Scripted test |
|---|---|---|
| A new leader ignores the witnesses | 8 of 40 `BARRIERS` seeds | Fails |
| It answers claims before it has collected them | 4 of 40 | Not run |
| Votes of different terms count | 2 of 40 | Fails |
| The leader's vote suffices | 4 of 40 | Not run |
| A witness votes without holding the claim | 0 of 40 | Fails |
| Of two recovered bodies, one wins | 0 of 40 | Fails |
| A delete skips a source with a notice | 0 of 150 seeds | Fails |
| A source acknowledges early without a notice | 10 of 38 | Fails |
| It withdraws the notice with a backlog | 4 of 60 | Not run |
| A withdrawal overrides a later notice | 3 of 60 | Not run |

The first probe kept three pairs of requests in flight. They stalled as soon as a fault began, and the first fault passed 20 seeds; pairs now start at a steady rate. The history checker
missed both faults around deletes in 150 seeds, so `EarlyAcknowledgementChecker` checks the invariant at each commit.

## Not tried

- Applying followers' entries after a cycle's output. They are a fifth of the work before it, so an estimated 1 ms per write.
- Placing each loop's shards on the same two peers, which would halve its packets.
