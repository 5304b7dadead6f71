# A full node suspends its replicas

## Problem

With one of six nodes below `disk.reserve`, 74% of edge writes failed, although every shard had a healthy majority: a leader refused a put if any
replica of its shard, or of the edge's target shard, was full. Stopping that node cured it. With suspension, 0 of 500 writes fail in the same test.

## Options

| Option | Verdict |
|---|---|
| Ignore a full follower | It fills its reserve, and can then not even vote |
| Remove it from the configuration | Two configuration changes for a shortage of seconds, and no vote when another replica fails |
| Close the replica, and free all its memory | Not built. It would have to load its files before it could vote again, and a replica that reopens in the same process would take WAL entries that are not synced for durable |
| A stored suspension that only space ends | A second failure leaves the shard without a majority, although two replicas run |
| **A lease from the leader, held in memory** | Chosen. Every doubt ends it, and Raft's safety does not depend on it |

The replica stays open, so it frees only its delta, by a checkpoint of its own. Its remembered requests stay in memory.

## What the first version got wrong

| Finding | Found by | Fix |
|---|---|---|
| A resumed follower never caught up (7 of 299 minority seeds). It had forgotten which entries matched, while its leader never probed below them | `Convergence` | It resumes under a new incarnation |
| A full node that could send but not receive got no consent, and its reports refused puts (3 of 299) | `ProgressProbe` | Reports of a node that is down refuse nothing |
| The leader consented after a commit. With another voter's disk stalled, the resumed replica supplied that commit itself, and was suspended again | `SuspensionTest` | The remaining voters must hold the leader's log |
| A node that was full of expired segments or abandoned snapshots stayed suspended, because it no longer heard of their expiry | `SnapshotReleaseTest`, `EarlyDeletionTest` | Its disk still counts for retention, and each consent names what the shard retains |
| Puts went on while a disk was at its reserve, so retention ended snapshots that were being read (3 of 300) | `ExpiryChecker` | Only a disk that has refused puts for 3 s does that |

On real processes under CPU contention, `bench payments --scenario full-disk` then showed 274 failed writes of 3,300. The restarted node refused puts while it was still
loading its replicas, and each time that it wrongly took a peer for down, it resumed and refused them again. Replicas that are not open now refuse nothing, and a
suspension is reported for 1 s beyond its lease.

Two runs of the scenario then had 13 and 14 failed writes. Puts are still refused between the opening of a replica and its first consent.

| Planted fault | Found by |
|---|---|
| The lease never ends | `SuspensionChecker`, in 2 of 150 seeds and none of 40 others: few faults last long enough |
| A suspended replica counts as current | `SuspensionChecker`, in 10 of 19 seeds |
| No headroom, no room for the repair, no grace period, no reply to term queries, real spare space, a loading replica refuses puts | One case of `SuspensionTest` each |

A suspended replica counts as having no spare space. With its real space, writes that it does not store would shrink the log of the others.

## Limits

- The longer a suspension, the longer a second failure pauses the shard's writes: the replica votes at once, but must repair before it acknowledges.
- `node.dead.timeout` counts from the latest suspension, so a restart or a second failure starts it again.
- The room for a repair is an estimate. A replica that runs short again is suspended again, and keeps what it has copied.
