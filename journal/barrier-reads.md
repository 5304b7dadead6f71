# Consistent reads from any replica

## Problem

A risk check reads about 21 edge lists. With leader reads it touched half of a 30-machine fleet, in which some machines are always
slow, and it had no second replica to ask. At 50,000 payments/s only 31 to 50% of the checks took under 50 ms.

`c392e067` is the last commit with leader reads, and `2ad0ee2a` replaces them. docs/internals/queries.md has the rules.

## Options

Only the last was built. The others were compared by counting round trips for a local and a remote hop.

| Option | Round trips | Verdict |
|---|---|---|
| Leaders answer at once, and the coordinator confirms their terms | 1 | The earlier design. It depends on every leader |
| A follower asks its leader for a ReadIndex | 3 | Still depends on every leader |
| A replica answers at once, and the coordinator checks its position against a majority | 1, or 2 after a failed check | A report is sampled later than the read, so it is often ahead of it. One of 21 lists would fail in most checks |
| The coordinator collects targets for all shards first | 2 | Each round reaches two thirds of the fleet |
| The answering node runs the barrier | 2 under load, 3 when idle | Chosen: probes go only to nodes that share a shard |

## Decisions

- **A leader reports its applied index, not its last.** With its last index, a read of a hot vertex would wait for an fsync and a commit,
  even on the leader. This is safe because a leader applies an entry before it reveals the commit, and only while its latest
  configuration is applied. Otherwise it could have appended two further configurations that its report does not show.
- **Unapplied entries are an immutable linked list**, whose vertex hashes the first reader decodes. A table of last changes by hash would
  be shared mutable state and cost every import. With 512 slots and ten pending changes it would also block a third of the checks by collision (computed).
- **Followers no longer postpone applies** (`spare-time.md`). A delay of 150 ms would put most active vertices in an unapplied entry.
- **One call per traversal and node.** Calls of several traversals were joined, but one blocked vertex would now delay them all.
- **ReadIndex remains as the last resort.** It gives `NO_QUORUM`, and works when a round trip exceeds the barrier's timeout.

## What failed

- The first version probed only the shards that a waiting read needed, and a follower asked only its leader. I expected load to keep
  probes in flight for all shards, so that later hops would find a report. On 30 machines at 50,000/s (one run each), check p50/p99 was
  45/95 ms, against 32/78 ms with leader reads: a call needs one of a node's six shards, so a remote hop usually paid for its own barrier.
  Now each arriving read starts a round for all recently read shards, to all other voters. That also removed the hedging of probes.
- Lists too long for one slice first went to the leader by ReadIndex. Each continuation then cost another round trip, cancelled reads held their
  admission permits longer, and `QueryLimitsTest` saw refusals. They now use the barrier too.
- A request kept the loop's reply buffer after it had grown for a 1 MiB vertex, outside any budget. Large buffers are now copied and dropped.

## Planted faults

Each was planted alone in `8c9a51e7`, and `bin/simulate --focus BARRIERS --count 100` ran. Every failure is a violation of P2; the unchanged code has none.

| Weaker barrier | Scripted test that fails | Seeds of 100 that fail |
|---|---|--:|
| A report from before the read counts | `ShardBarrierTest.reportFromBeforeTheReadDoesNotCount` | 95 |
| Unapplied entries are ignored | `BarrierReadTest.unappliedEntryDelaysOnlyTheVerticesThatItChanges` | 55 |
| A learner counts itself | `ShardBarrierTest.learnerDoesNotCountItself` | 20 |
| The highest index instead of the highest term | `ShardBarrierTest.laterTermOutranksALongerLog` | 23 |
| An appended configuration is ignored | `appendedConfigurationBlocksReadsUntilItIsTruncated` | 30 |
| A configuration that arrives in a repair is ignored | `configurationInASnapshotInvalidatesTheReports` | 19 |
| A report of a later term confirms a leader's claim | not run | 21 |
| A report from before the read confirms a claim | not run | 46 |
| A recovering replica reports | not run | 2 |
| A report from before the configuration counts | `reportFromBeforeTheConfigurationDoesNotCount` | 0 |

Random partitions found neither the index comparison nor an ignored configuration in 200 seeds. A cut link also stops the reports, so the outdated
replica answers nothing. `ShardPartitions` drops only Raft messages and announcements, at a moment that a replica's state triggers. What each fault needed:

| Fault | Condition | Failing seeds without and with it |
|---|---|---|
| Appended configuration | A spare node in every rack, and two followers as the minority | 0 and 23 of 60 |
| Claim of a deposed leader | A connection reset, so that the successor is elected before the leader steps down, and no leader notice | 0 and 21 of 60 |
| Highest index | 64 more uncommitted entries on the old leader | 2 of 60, and 20 of 100 |
| Configuration in a repair | The replica misses the promotion too. Longer partitions, my first guess, changed nothing | 2 and 19 of 100 |

Seeds 168 and 354 of the first 700 fail on progress. Two moves of one shard backfill over 1,200 segments of 1 KiB, one at a time on a slow disk, which
exceeds the simulator's 300 s.

Two faults cannot be planted. Only applied configurations are probed, so none is truncated under a read. The store no longer has a backlog;
`repairLeavesNoOutdatedListHead` covers the cache across a repair.

## Measurements

`bench payments --profile box --rate 60000 --scenario steady --scale 0.005 --warm-up 24s --duration 10s` on 32 AMD EPYC cores, in three
alternating runs without a violation. `39d7942b` includes the client's hedging and drops the collector's timer slack; these were not measured apart.

| | Leader reads, `c392e067` | Barrier reads, `39d7942b` |
|---|---|---|
| Server CPU per payment, µs | 283, 272, 273 | 287, 272, 258 |
| Network writes per payment | 2.66, 2.72, 2.72 | 2.32, 2.37, 2.42 |
| Check p50, ms | 6.2, 6.0, 6.0 | 8.9, 8.6, 8.4 |
| Check p99, ms | 13.0, 11.3, 10.9 | 14.3, 13.4, 13.2 |
| Check p99.9, ms | 27.5, 17.0, 15.8 | 20.4, 17.7, 18.2 |
| Write p99, ms | 17.4, 15.7, 15.7 | 17.0, 16.4, 15.7 |

CPU is equal, and the barrier's round trip adds 2.6 ms to the median. On 30 machines, where a message took about 4 ms, that round trip
outweighed the gains: at 50,000/s check p50/p99 was 45/90 ms with 65% on time, against 33/90 ms and 85% for leader reads that avoid slow
nodes (one run each). So a barrier before every read is the wrong default there.
