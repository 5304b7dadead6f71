# Cheaper writes

## Problem

Once checks run on an index, writes limit the rated load. The goal was 60,000 `production` writes/s on `box`, also with a rack down, at a p99 of 25 ms and 100 µs each.
**The CPU goal is missed.** Such a write costs 287 µs on six nodes and 191 µs on four, with its share of 300 consumers. A first pass left p99 at 36 and 28 ms.
[A second pass](#the-timeline-of-an-edge) cut the median from 19 to 7 ms at 40,000 payments/s, for a tenth more CPU time on cores that are otherwise idle.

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

The idea is that of the witnesses in CURP (Park and Ousterhout, NSDI 2019).
The votes were [removed later](bugs/claim-votes-lose-ids.md). The price: if both voters lose their memory before the claim reaches a disk, an unanswered
write has run without a recorded claim until its retry.

**The first version weakened a guarantee.** An independent tester (model) sent pairs of concurrent requests with one id while single nodes failed. With votes, both were refused in 55 of 129,409 pairs;
release 0.3.0 never did that in 37,463. Each coordinator chose its witness, so a new leader could find one body on each follower, and not know which one the dead leader had granted.

| Repair | Verdict |
|---|---|
| The id's hash selects the witness | With a rack down, half of the ids have none |
| Followers vote when they receive the leader's entry | Unambiguous, but three legs instead of two |
| The coordinator of a granted claim tells the new leader | It often fails together with the old one |
| **The leader names the witnesses for a round, and announces the next round only after the last one's claims are committed** | Chosen. It is Fast Paxos with one fixed fast quorum |

Rounds also replaced the witness's own submission of a leftover claim, which took the id of a request that the leader had refused. A restarted witness has forgotten its votes, so it first asks for a new round.

**Votes are off by default** (`write.claim_votes`). With rounds they were briefly the only mode. The wrong guess was that their price fell under an existing exception, because a write can go unchecked when its home shard
loses the majority. But such a write is counted, and needs an outage that its coordinator outlives. After a crash of all nodes, release 0.3.0 has a claim for every saved write;
[with votes it did not](bugs/saved-write-without-claim.md). The figures of "The timeline of an edge" include the votes unless they say otherwise.

| Way to keep the votes by default | Verdict |
|---|---|
| A home shard that may have lost votes fences all shards and searches their outcomes | Its claims would need every shard after each restart of a majority |
| Voters sync the claim to their WAL before they vote | Not built. It saves two of the four legs but not the sync, and needs a new WAL record |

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
| A new leader ignores the witnesses | 2 of 40 `BARRIERS` seeds | Fails |
| The leader votes in any round | 3 of 40 | Passes |
| A round is announced before the commit | 2 of 40 | Passes |
| The leader's vote suffices | 4 of 40 | Fails |
| A witness votes for a second body | 1 of 40 | Fails |
| A witness votes in any term | 0 of 40 | Fails |
| A restarted witness votes in its old round | 0 of 40 | Fails |
| An earlier round's body wins | 0 of 40 | `HeldClaimsTest` was added for it |
| A delete skips a source with a notice | 0 of 150 seeds | Fails |
| A source acknowledges early without a notice | 10 of 38 | Fails |
| It withdraws the notice with a backlog | 4 of 60 | Not run |
| A withdrawal overrides a later notice | 3 of 60 | Not run |

The first probe kept three pairs of requests in flight. They stalled as soon as a fault began, and the first fault passed 20 seeds; pairs now start at a steady rate. With rounds it passed 40 again: the probe's
writes timed out before a failover ended, and writes that skipped their claim excused the rest. Most now outlast it, and a revoked grant fails the run by itself. The history checker
missed both faults around deletes in 150 seeds, so `EarlyAcknowledgementChecker` checks the invariant at each commit.

## The timeline of an edge

A message waits half a cycle for its receiver's poll, and then for that loop's work before its output. With cycles of 1 ms at 60% utilization, such a visit takes about 0.9 ms. The measured column is from
three nodes with three loops at 24,000 to 26,000 writes/s, before and after this pass; the first row is the remainder. The floor has no pacing: 0.05 ms per leg and 0.4 ms per sync.

| Stage | Legs between nodes | Hand-offs | Syncs | Before, ms | After | Floor |
|---|--:|--:|--:|--:|--:|--:|
| The generator's tick, the client, and the connection's loop both ways | 2 to the client | 2 | | 1.8 | 1.0 | 0.6 |
| Claim | 4, now 2 | 2 | 1, now 0 | 6.3 | 2.0 | 0.1 |
| Out half | 2 | | 1 | 3.8 | 2.6 | 0.5 |
| In half | 4 | 2 | 1 | 6.2 | 3.8 | 0.6 |
| Median write | | | | 18.0 | 9.5 | 1.8 |

A follower's sync cost up to two cycles: the WAL got the entry after the loop's applies, and the acknowledgement waited for the cycle after the sync. The leader's own sync already overlapped replication, and no write waits for a commit notice.

The key is that a poll costs about an eighth of a round of packets. So a loop now polls more often than it sends. It does so only in spare time, so its capacity stays: at saturation the loops used 473 µs per payment without these polls, and 484 to 491 with them.

Variants alternated every 0.5 s within one run, with 4 to 8 windows each. Cells are write p50 in ms, and µs of the loops and the WAL thread. Each row adds to the one above it, unless it says otherwise.

| Variant | Three nodes, 24,000 writes/s | `box`, 40,000 writes/s | `box`, 60,000 writes/s | `box`, dedicated index nodes, 35,000 payments/s |
|---|--:|--:|--:|--:|
| CPU time that other guests took | 5% | 4% | 15% | 6% |
| Committed claims, 1 ms cycles | 20.2; 218 | 17.9; 302 | 27.2; 223 | 23.0; 374 |
| **Votes** | 16.5; 223 | 15.9; 327 | 24.5; 227 | 20.5; 380 |
| **Followers apply after the output** | 13.9; 222 | 14.5; 329 | 22.9; 228 | 19.3; 377 |
| **Three polls per cycle** | 9.7; 240, with unpaced syncs | 11.7; 375 | 20.6; 247 | 16.4; 398 |
| **Cycles of 0.6 ms with two polls** | | | | 12.9; 410 |
| Votes and three polls, without the later applies | 11.1; 232 | 11.6; 377 | 21.5; 242 | 16.7; 403 |
| Cycles of 0.6 ms with two polls, and one connection per peer | | 10.8; 338 | 20.6; 230 | 16.4; 398 |
| Cycles of 2 ms with four polls | | 16.2; 319 | 22.5; 222 | |

So the later applies matter only on a loop that has no time for polls. Writing the output after the reads is left to large clusters, because reads also run after each poll.

**Shorter sleeps were cheaper.** The guess was that each poll costs CPU time. On three Intel nodes at 22,000 writes/s, polls 200 µs apart used less than polls 300 µs apart. The likely cause, which was not
verified, is that the hypervisor spins for up to 200 µs before it deschedules an idle virtual CPU, so the caches stay warm. That spinning is not in the guest's CPU time.

| Cycle; polls per cycle; sync interval | Write p50, ms | µs |
|---|--:|--:|
| 0.6 ms; 2; 1 ms | 7.1 | 205 |
| 0.6 ms; 2; 0.6 ms | 6.6 | 204 |
| 0.6 ms; 3; 0.6 ms | 5.9 | 173 |
| 0.4 ms; 1; 0.4 ms | 6.1 | 213 |
| **0.4 ms; 2; 0.4 ms** | **4.6** | **190** |
| 0.3 ms; 1; 0.3 ms | 5.2 | 223 |

Cycles and syncs now grow from 0.4 ms at 50% utilization to 1 ms at 85%. Clusters with a packet gap keep their intervals, because none of this was measured on 30 machines. Six nodes that all hold replicas were not measured with the shorter intervals either.

All changes together, on `box` with dedicated index nodes, all racks up, scale 0.0005 and 40,000 payments/s. Each row is ten alternating windows of one run, in which other guests took no CPU time:

| Variant | Write p50 / p99, ms | Check p50 / p99, ms | µs per payment |
|---|--:|--:|--:|
| Before, but with the spread timers | 18.7 / 31.4 | 10.9 / 19.6 | 289 |
| Cycles of 1 ms, with votes and polls | 10.1 / 22.2 | 9.0 / 19.4 | 298 |
| 0.6 ms | 7.7 / 18.3 | 8.5 / 18.9 | 315 |
| **By utilization** | **6.9 / 16.8** | **7.8 / 17.2** | **318** |

With a rack down at that rate, the two replica nodes have little spare time. A run of the version with polls 330 µs apart then had 77% utilization and a p99 of 35 ms, so the target of 25 ms is not shown there.

**Timers.** About 40 slow timers of every loop expired at the same full second, so that an idle node wakes once. Writes that began within 20 ms of it took 2 ms longer on average, and those timers were in 54 of 299 stack samples
of cycles over 2.5 ms. A busy node now spreads them, which left 20 of 581 in a noisier run. The effect on p99 was not measured by itself.

**Listeners.** Each apply called 21 listeners twice, about 2% of the profile. Nine observe entries. The gain is below the noise of a run.

| No gain, on three nodes | Result |
|---|---|
| Followers apply every 10 or 30 ms, in one update of the store | 218 µs became 217 and 215. The guess was 5%: an apply's cost follows its changes, not its cold shard |
| A granted claim waits up to 2 ms for another change's entry | 229 became 226, and 218 became 216 |
| Entries at least 1.2 ms apart | 229 became 223, for 0.9 ms |
| Unpaced WAL syncs, or every 0.6 ms | 0 to 1 ms, within the noise |
| Proposals after every poll | The same latency, for 2 to 4% more CPU |
| A node's loops on one grid, with a second poll before the output | 12.7 ms, against 11.1 with three polls |

## Not tried

- Placing each loop's shards on the same two peers, which would halve its packets.
- Polls between slices of a backlog of reads. A prototype gained nothing at saturation, where the reads then got less time.
