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

## Choices

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Who sends entries? | The leader, in its report. Followers only while it is late | All voters: three times the bytes and decoding. The node's own follower: it learns of a commit up to 2 ms later, so a read would need the leader's entries anyway. Not measured |
| When is a leader late? | Its last report is 3 ms older than twice the follower's | The first version timed the oldest unanswered probe against a smoothed round trip. It had the same latencies (p99 4.5, 6.0, 17.2 and 19.3 ms), but more state, and could not notice a stall of the loop that sends the probe |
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
| A part outlives the rebuild of its shard, in memory or in its file | None. The comparison of terms also discards a part with lost entries, and reports of another epoch cover nothing |

The history checker found the ignored bookmarks, and the final comparison the mixed snapshots. `IndexCoverageChecker` found the others: it tests every claim against the commit times, whether or not a client reads the changed vertex in time.

## Wrong guesses

- An index first counted as ready when a fetch found nothing new. That is also true just before a new part's first report, so reads fell back for a moment.
- A shard whose replicas were all silent made the whole index unready from the third second until its call timed out.
- A test expected an index that retention had passed to copy a snapshot. It got the entries from the replicas' memory instead, which is correct.
