# The simulator and the history checker

## Checking linearizability

Problem: a general checker searches over orders, and each write with an unknown outcome doubles the search.
Faults produce hundreds of those. Here the log already gives the order, so the checker verifies the log against
the requests, and then places each operation at the lowest position that explains it. That needs no search, and
checks a whole shard instead of one key. Its cost: it needs every change, so the simulator observes applied
entries, since retention removes them from the cluster.

The first two stream "violations" were errors of the test consumer: it rewound to a token inside a snapshot,
and then replayed a batch under another filter.

A seed costs about 0.27 s of CPU, JIT compilation included (1,000 seeds: 276 s on a shared machine), for
about 1,200 requests and 23 faults. The profile is flat.

## Native memory

The process grew by 0.4 MB per seed. Runs without crashes returned every pooled block (50 runs), so a running node does not leak. A
simulated crash dropped the queued background tasks that free memory, and closing an engine kept the views of running bootstraps.

## Planted bugs

Each bug was a temporary patch, run on seeds 1 to 1,000 just before commit cfac384. The counts leave out the
few seeds that failed a progress check for bugs that were still open then.

| Bug | Patch | First seed | Seeds of 1,000 | First reported as |
|---|---|---|---|---|
| Acknowledging before fsync | A follower reports entries as it receives them | 208 | 4 | P1 |
| Streaming before commit | A follower applies whatever it holds | 2 | about 216 | P2 |
| A read without confirmation | A leader confirms its own rounds | 12 | 8 | P2 |
| Voting from a rolled-back disk | A replica with a log never recovers | 187 | 8 | P1 |
| A token off by one | A resume skips one change | 1 | about 997 | P4 |
| A skip at the retention floor | No `TOKEN_EXPIRED` | 1 | about 749 | P4 |
| A dropped mirror | The target drops one version in 997 | 22 | about 32 | An edge change without a mirror |
| No deduplication | Outcomes are never found | 1 | about 901 | P9 |

"About" marks totals whose failures were not all read. The three consensus bugs are caught by under 1% of the
seeds, so each also has a scripted test in the `raft` module.

A ninth was planted at 40bcc11: a leader that announces a commit before its own fsync, so that a follower's stream shows a
change that a later leader read lacks. 64 of 1,000 seeds failed, the first at seed 49 (P2).

All eight were planted again at d4c903c, each run until its first failure. In the table's order, the first seeds were
145, 1, 295, 263, 1, 1, 116 and 1.

The workload at first reached neither compressed entries nor the cache of list heads. It now has bulk writes and neighbor
reads. A planted cache that never removes a head failed at seed 1 (P2).

The random test of the `raft` module alone missed three planted bugs in 400 seeds: counting a recovering
follower, committing an earlier term's entry by counting, and the two-replica read shortcut in a group of five.
Scripted tests cover those cases.

## Messages against cluster size

`bin/simulate scale` at cfac384. Simulated, so these are counts, not throughput; they precede the link probes.

| Nodes / shards / consumers | Idle, per node and second | Busiest idle node | Per edge write | Start, per node | Rack failure, per node |
|---|---|---|---|---|---|
| 6 / 20 / 60 | 149 | 164 | 13.5 | 163 | 27 |
| 30 / 102 / 300 | 147 | 186 | 14.0 | 288 | 59 |
| 300 / 1,024 / 3,000 | 146 | 455 | 14.1 | 1,754 | 629 |

Steady cost per node is flat, and consumers on a replica's node add no message between nodes. The busiest node
is the metadata leader, with one ping per node and second. Leader notices cost nodes x elections, which is
small at this size. The 300-node rack failure took 1,020 ms instead of 20, which exposed an election bug (`bugs-consensus.md`).

Probes for peer health later made the cost grow with the cluster: the command printed 57 messages per edge write on 300 nodes, and 37 on 6.
Counting by type showed that 25 and 17 of them were the stamps that start each batch, which are no longer counted. The rest, at 100 writes/s per node:

| Per edge write | 6 nodes | 300 nodes | 6 nodes, `28b2f4b4` | 300 nodes, `28b2f4b4` |
|---|--:|--:|--:|--:|
| Appends with entries | 4.0 | 4.1 | | 4.1 |
| Empty appends | 5.0 | 5.1 | | 5.1 |
| Append replies | 5.2 | 5.3 | | 5.3 |
| Mirror calls and replies | 1.6 | 2.0 | | 2.0 |
| Peer health | 4.6 | 15.0 | 3.1 | 8.2 |
| All | 20.4 | 31.5 | 19.0 | 24.7 |
| A quiescent node with consumers, per second | 162 | 565 | 113 | 362 |

`28b2f4b4` makes three changes, which were not measured apart: the health report travels in the probe, replies and periodic notices cause no probe, and the
interval between nodes that share no shard grows with the cluster. Most remaining probes go to a node's 16 shard peers. Timers bound their rate, so
their share falls with load. They stay, because a longer interval would delay the replacement of a silent leader.

## Long runs

| Run | Commit | Result |
|---|---|---|
| Seeds 1 to 100,000: 2.2M faults, 107M requests, 1.5M elections, 215,000 repairs, 22,000 moves | aad5300 | 1 failed |
| Seeds 1 to 100,000 | 1b9de79 | 0 failed |
| 50,000 seeds, with override runs; stopped for a fix | b8eb11b | 3 failed, all in override runs |
| Seeds 1 to 100,000, with 10,000 override runs | 9e83dc4, before its last rebase | 3 failed; see `bugs-consensus.md` |
| `--focus`: 24,000 override runs, 9,000 with disk damage, 3,000 with membership changes | d4c903c, before its last rebase | 1 override run failed; fixed in 5a1d795 |
| Seeds 1 to 100,000, with 10,000 override runs: 2.41M faults, 125M requests, 1.62M elections, 31,741 overrides, 363,951 repairs, 183,862 snapshot installs, 9,803 replaced and 302 superseded segments, 2,699 quarantined replicas, 24,411 moves, 3.9M recycled snapshot files | a954d82, before its last rebase, which changed no simulated code | 0 failed |
| Seeds 1 to 13,000, a tenth also with an override run and an idle run. The machine was too busy for more | 1826ce6 | 0 failed |
| Seeds 1 to 100,000 | 3e9cdf49 | 6 failed: a slow backfill (4710), two damaged disks of one shard (9497, 17096), and pauses longer than the progress timeout (9520, 60970, 74390) |
| Seeds 1 to 100,000, with pauses of at most 45 s | b311439d | 0 failed |
| 97,608 of seeds 1 to 100,008; the process of the others was killed | f17426fd | 1 failed: 94323 damaged two disks, and showed [a gap in the witness check](witness.md#limits) |
| Seeds 1 to 100,000 | 7ae2d12a | 3 failed on progress, each awaiting a backfill: 42780, 63910 and 88170. They were not traced |
| `FaultSoak`, 2 x 30 minutes: 1.70M operations, 712 faults | f17426fd | No violation |
| `FaultSoak`, 2 x 30 minutes: 2.90M operations, 1,248 faults | 3e9cdf49 | No violation |
| `FaultSoak`, 2 x 20 minutes: 1.04M operations, 467 faults. One further round of each was cut off unchecked | 1826ce6 | No violation |
| `FaultSoak`, 60 minutes: 1.28M operations, 615 faults, each kind at least 33 times. Nodes had no class archive | 56f1f26 | No violation |
| `FaultSoak`, 40 minutes: 1.02M operations, 455 faults | d4c903c, before its last rebase | No violation |
| `FaultSoak`, 60 minutes: 2.22M operations, 990 faults | 176a54e | No violation |
| `FaultSoak`, 2 x 60 minutes: 2.07M operations, 867 faults | d49c1c6 with the relay connected | No violation |
| `FaultSoak`, 2 x 32 minutes: 707,000 operations, 323 faults | ba186f3 | No violation |
| `FaultSoak`, 2 x 12 minutes: 589,000 operations | aad5300 | No violation |

The failure at aad5300 is seed 21805, a divergence in a cluster with one replica per shard. A shard moved back to an
earlier node, whose repair stopped at an old configuration with itself as the only voter, and it elected itself.

## New names, several hops and progress under faults

Two faults that stopped a majority of nodes had passed 100,000 seeds: the workload had one label and one hop, and clock errors stayed below a minute.

A traversal may read each vertex at another instant, so no single state explains its answer. Enumerating the combinations is exponential. `StepSelection` instead
bounds each step from both sides, by the states that each element had between the read's start and end. The bounds meet unless a relevant write is concurrent.

Deciding at each instant of an ordinary run whether a majority is healthy was rejected: with a fault about every second, it seldom is for 5 s. A separate run confines long faults to a minority.

| Defect put back | Focus | First failing seeds | Rate |
|---|---|---|--:|
| A frozen delta compares with its own dictionary (commit `364fd53` without `f6f8e2e`) | `MIXED` | 108 | 1 of 400 |
| The same | `TRAVERSALS` | 62, 108, 241, 398 | 4 of 400 |
| Cluster time is the instant's lower median, and a future expiry limit stays (edited into `fe126aa`) | `MIXED` | 2, 11, 12, 23, 33, 36 | 6 of 36 |
| The same | `MINORITY` | 2, 6, 7, 9, 13 | 5 of 16 |
| TTLs use the wall clock (edited into `fe126aa`) | `TRAVERSALS` | 98, 100, 108 | 3 of 109 |

It also found a [doubled write](cluster-time.md) in the new clock code (`TRAVERSALS` seed 61 of `fe126aa`). One alarm was false: a bidirectional search reads in halves, and the
checker expected only out halves.
