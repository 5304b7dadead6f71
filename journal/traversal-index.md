# Feeding the traversal index

## The problem

A risk check does 9 µs of graph work, but cost 490 µs, because it visited 48 shards in three serial hops. A few nodes therefore hold a copy of all
shards. That copy must answer `LEADER` reads without clocks, and the tail must survive one slow node.
[The internals page](../docs/internals/traversal-index.md) has the protocol; this file has the reasons.

## Coverage without the leader

With only the leader's rule, a shard is covered when its leader and a majority have reported. Every node leads some shard, and a check touches most
shards, so any slow node delays every check. The vertex rule lets two followers cover all vertices outside their unapplied entries.

Measured in the simulator, in simulated time: three replicas and a dedicated index node, 2,000 writes and 2,000 reads of 20 random vertices per second.
Each node fails in turn, and the 6,000 reads are those of the second after each fault. The simulator also deschedules single loops for about 10 ms, which causes the tails of the first and last row.

| Fault | Leader's rule only: p99, ms | Later than 50 ms | With the vertex rule: p99, ms | Later than 50 ms |
|---|--:|--:|--:|--:|
| None | 18.3 | 0 | 5.2 | 0 |
| A pause of 80 ms | 65.4 | 120 | 6.0 | 0 |
| A silent cut | 177.5 | 563 | 18.2 | 1 |
| A kill | 19.7 | 0 | 19.7 | 0 |

The one late read presumably touched a write that the lost leader had left undecided. A check that reads its own payment does so more often. With one voter gone,
both others are needed, and no rule helps.

## One round trip

On 30 machines a read waited 21 ms for its round, then 12 ms for a lagging shard, and one node executed 1.4 reads again per answer. With a network delay, the simulator executed a quarter of its reads again. The code had three causes:

- Reads started after a fixed 20 ms, whether or not their round had ended. On that network it often had not, so they failed on a shard and started again.
- Followers were asked only once the leader was late by twice the round trip, which then cost a further one.
- An unanswered probe delayed the next one, by 2 ms and doubling.

Now up to 24 probes overlap, followers always supply the shards of a leader that is over 8 ms away, and the timeout includes two median round trips. Overlapping probes name an old applied index,
so a voter remembers what it has sent, and the index asks again after a gap. A follower's tail lists only the changes that the layout stores.

`IndexWaitBenchmark`, in simulated time: six voters, 32 shards, 4,000 writes and 1,000 reads of 12 Zipf-distributed accounts per second. Each voter fails in turn, and the 3,600 reads are those of the 600 ms after each fault.
Each cell is before → after. The changes were measured together, on one seed.

| Round trip | Fault | p50, ms | p99, ms | Later than 50 ms | Repeated executions | Reports, MB |
|---|---|--:|--:|--:|--:|--:|
| 16 ms | None | 19.6 → 17.5 | 27.7 → 20.4 | 0 → 0 | 820 → 4 | 6.4 → 5.2 |
| | A pause of 80 ms | 19.7 → 17.5 | 37.1 → 22.3 | 10 → 0 | 1,126 → 3 | 6.1 → 4.9 |
| | 60 ms more per round trip | 19.6 → 18.0 | 78.7 → 54.1 | 154 → 43 | 1,558 → 83 | 8.3 → 5.5 |
| | A silent cut | 19.6 → 18.0 | 35.2 → 27.1 | 0 → 6 | 1,279 → 6 | 5.8 → 4.0 |
| | A kill and a return | 19.6 → 17.9 | 29.5 → 25.7 | 0 → 0 | 1,045 → 0 | 5.5 → 4.3 |
| 0.2 ms | None | 1.2 → 1.8 | 8.5 → 8.2 | 0 → 0 | 16 → 2 | 4.8 → 2.7 |
| | A pause of 80 ms | 1.4 → 1.9 | 10.4 → 10.5 | 0 → 0 | 16 → 6 | 4.7 → 2.7 |
| | 60 ms more per round trip | 1.4 → 1.9 | 63.2 → 43.3 | 115 → 28 | 230 → 92 | 7.0 → 3.6 |
| | A silent cut | 1.3 → 1.9 | 10.9 → 13.4 | 1 → 3 | 3 → 6 | 4.1 → 2.4 |
| | A kill and a return | 1.4 → 1.9 | 9.0 → 9.6 | 0 → 0 | 5 → 0 | 4.3 → 2.4 |

The reads that remain late presumably touch a write that a slow or lost leader has not decided. Their number after a cut depends on that leader's last entries: the same build with all loops probing had none.
Two followers that hold an entry could prove it committed, but the leader's rule relies on nobody seeing an entry before the leader does, so that was not built. Only moving the leadership ends these waits.

**With processes, `slow-node` still misses.** One 65 s run on `box` with dedicated index nodes, 25,000 payments/s and 3.5% steal had 99.42% timely checks. Of the 9,400 late ones, 7,100 fell into the second in which one node's delay began,
and 2,000 into the two in which another's pauses began. The rest of both faults had none. Those seconds were not traced. Undecided writes are the likely cause: the run had only 80,000 vertices, and reads of rows still waited for changes of lists.

## The CPU of the feed

Three nodes with an index each, 32 shards, 9,000 `production` payments/s on a shared machine, one profile per build. The servers took 642 and 632 µs per payment.

| Share of the servers' CPU | Before | After | Change |
|---|--:|--:|---|
| Waiting for a part's monitor | 1.6% | under 0.2% | One loop probes, so the three reports of a shard no longer arrive on three loops at once |
| Computing coverage | 1.3% | 0.6% | Rounds every 2 ms instead of 1, and none for the last voter's report |
| Publishing versions | 0.7% | 0.4% | The longer rounds |
| Answering probes | 1.3% | 0.9% | The longer rounds, and no repeated entries |
| Keeping recent entries | 0.8% | 0.3% | Removing one no longer reads it |
| Applying changes | 1.9% | 1.6% | |
| **All** | **9.8%, 63 µs** | **5.9%, 37 µs** | |

The longer rounds add 0.6 ms to a read. Not built: probes by shard, on the loop that owns the replica. They would avoid the remaining cache misses, but a dedicated index node would send a packet per loop.

## Restarts and rebuilds

At full size a restart took 239 s, with 23 of 64 shards copied again, and half of the time idle. Neither cause was measured at that size again.

| Cause | Evidence | Change | Gain |
|---|---|---|---|
| The first checkpoints were unfinished | 16 GB at `checkpoint.rate` take 320 s, and longer on a busy node, which paused for a WAL that it did not have | First files use `index.build.rate`, and a dedicated node does not pause | Computed: about 90 s, the CPU time of writing them |
| Copies ran two per loop, each one page per round trip | `IndexBuildTest`: 16 shards of about 40 pages, from 15 nodes | As many copies as nodes; they no longer share their slots with the loads of files | 322 → 53 round trips |
| Pages of 256 KiB | By the same count, a shard of 300 MB needs 1,200 round trips | 1 MiB | Computed: a quarter of them |
| An index was ready when 3 s behind | In `IndexBuildTest` it was ready with a lag of 2.8 s | Each shard must first come within about 125 ms | Under 0.2 s |

With processes, 6M edges and 5,000 payments/s, a dedicated index of 222 MB was ready about 8 s after its launch, and stayed ready through a load of 217,000 edges/s. So the lag of the full-size load did not reproduce.
At full size, 135 CPU-seconds of loading and about 60 of replay remain, which is 25 s on eight cores only if `node.event_loops` lets the background pools use them all.

The log pages of a returning index first did not yield to live requests. The surviving nodes' checks slowed down while they served them and the repairs, so now only those of a ready index are urgent. That was not measured by itself.

A changed declaration is built by one node at a time. Keeping both indexes on one node was rejected, because one nearly fills it. An old layout stays correct under any schema, since the store keeps values of other types too.

## Choices

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Who sends entries? | The leader, in its report. Followers only while it is late | All voters: three times the bytes and decoding. The node's own follower: it learns of a commit up to 2 ms later, so a read would need the leader's entries anyway. Not measured |
| When is a leader late? | A follower has answered a probe that is 5 ms younger, or the leader is over 8 ms away | Its last report is 3 ms older than twice the follower's: a second round trip on slow networks. Before that, a timeout of the oldest unanswered probe, which had the same latencies |
| Which thread applies a report? | The one that received it, under the shard's monitor | The shard's loop: one more hand-off per round, which costs a cycle on a busy node. Not measured |
| Where is coverage kept? | With each published version | The first interface had node-wide coverage and a validation after the read. With readers that pin versions, that could refuse a covered read, or accept a replaced part |
| How is lag known? | Rounds are numbered by the monotonic clock, so a follower read is a leader read of an earlier round | The replicas' lag bounds: a second mechanism, and loose on quiescent groups |
| How is a part built? | From pages of any replica's latest snapshot, without pins | A stream's pinned snapshot: a logged pin and a forced checkpoint per shard and index node, and a hold on erased data |
| Probe interval | Proportional to the node count | A fixed 0.2 ms on nodes that are not busy came first. With 30 nodes and a moderate read rate, it allows 150,000 probes per second |

## Costs

On a shared machine with a load average of 25 to 60 on 32 cores, so the wall times are upper bounds. Three nodes with three loops each, UUID keys, 6M edges.
The index has `transfer` and `used`: about 2.8M halves in 150 to 190 MB.

| What | Result |
|---|---|
| A build from snapshots, warm | 2.0 to 3.6 s; 6.7 and 8.3 s on a new JVM. 2.7 s of CPU, half of it on the source |
| Its pages, before compression | 557 MB at first. About 470 MB once a list's edges omitted their owner and label; the data was loaded again for that |
| Writing all checkpoints | 0.25 s of CPU |
| The live feed | 93 bytes per payment, with all framing of the reports |
| Launch to ready, after 30 s down at 15,000 writes/s | 15.3 s, which is 1.8 s after the node's own replicas were repaired |
| Share of the CPU in an overloaded six-node run | 7% of an index node for reports; 2% of another node for answering probes |

## Planted faults

Each fault ran alone against up to 160 seeds of `bin/simulate --focus INDEX`.

| Fault | First failing seed |
|---|--:|
| A read accepts the probes of the previous round | 3 |
| A leader's report suffices alone | 6 |
| A leader's report of an earlier round counts | 1 |
| A minority suffices | 4 |
| Any two of four voters suffice in a joint configuration | 41 |
| A report with a later configuration counts | 145 |
| A recovering replica reports | 84 |
| Reports for an earlier process count | 4 |
| A tail that starts after the applied index counts | 3 |
| Tails are taken as empty | 1 |
| A leader's position counts before it is applied | 1 |
| The reported lag is halved | 3 |
| Bookmarks are ignored | 2, once clients read the index |
| A build mixes two snapshots | 2 |
| Overlapping entries are applied again | 4 |
| Entries after a gap are applied | None. A source sends a gap only to a part that was built again meanwhile; `ShardPartTest` covers it |
| A tail omits the hash of a changed row; the changes of in lists | 7; 9 of 40 seeds fail |
| A tail that was decoded for one layout is sent for another | None of 80; `PublishedEntryTest` covers it |
| A part outlives the rebuild of its shard, in memory or in its file | None. The comparison of terms also discards a part with lost entries, and reports of another epoch cover nothing |

The history checker found the ignored bookmarks, and the final comparison the mixed snapshots. `IndexCoverageChecker` found the others: it tests every claim against the commit times, whether or not a client reads the changed vertex in time.

## Wrong guesses

- An index first counted as ready when a fetch found nothing new. That is also true just before a new part's first report, so reads fell back for a moment.
- A shard whose replicas were all silent made the whole index unready from the third second until its call timed out.
- A test expected an index that retention had passed to copy a snapshot. It got the entries from the replicas' memory instead, which is correct.
