# Upgrades to 0.4.0

An independent tester (model) upgraded loaded clusters of all three earlier releases by the changelog's steps, with
[`check_upgrade.py`](../../docs/internals/upgrades.md#upgrading-a-loaded-cluster). It found no loss, no wrong answer and no break that the changelog omits.

## Data

Each cluster had three nodes, eight shards, TLS and tokens. It held about 212,000 elements and half of an import, and took writes until it stopped.
After each SIGKILL, the first new node was also killed during its first start. The machine was overloaded, so the times are no benchmark.

| From | Stopped by | To | Checks passed | Ready after |
|---|---|---|--:|--:|
| 0.1.0 | SIGKILL | `c1996931` | 59 of 59 | 6.9 s |
| 0.2.0 | SIGTERM | `c1996931` | 60 of 60 | 6.3 s |
| 0.3.0 | SIGTERM | `ad3d2fa2` | 60 of 60 | 8.6 s |
| 0.3.0 | SIGKILL | `ff2054bc` | 60 of 60 | 9.6 s |

| Subject | Result of each run |
|---|---|
| The graph | An export equals the record of the writes, as does a replay of the streams with either edge half. `verify` passes |
| Streams | About 505,000 changes have no gap, and those that the old release served are unchanged. Stored tokens resume |
| Three groups and three resume files | Each got every change. One of each kept running on the old command line. A filtered group needs `group update` |
| Requests | 46 bookmarks hold, 46 retries are duplicates, and six unanswered writes take effect once. A page token continues |
| Access tokens and policies | Roles, a revocation, the TTLs and the retention policy are kept |
| Imports | The interrupted one completes. A repeated keyless one adds no edge, after the changelog's step |
| The old backup and export | Each gives all 201,892 elements in a new cluster, also with keys and timestamps that new imports or writes refuse |
| New features | The schema, property indexes, a window aggregate, the traversal index, Cypher and a restore to a time agree with the record |
| The old release | It refuses the upgraded directory, and changes no file |

## Programs

| Docs of | Run on | Cookbook requests | Checks passed |
|---|---|--:|--:|
| 0.1.0 | `ad3d2fa2` | 12 | 56 of 56 |
| 0.2.0 | `ad3d2fa2` | 22 | 61 of 61 |
| 0.3.0 | `ff2054bc` | 22 | 61 of 61 |

The checks cover the commands, the Java and Python code with the old and the new client, the examples and the documented metrics. Two commands needed a step of the changelog,
`--batch` and `--confirm-deletes`, and streams were redirected to a file. The changelog names every removed setting, option and protobuf field.

## Findings

- The changelog did not say that releases can be skipped, or that only a backup of the old release allows a return. It does now.
- After the upgrades of 0.1.0 and 0.2.0, nodes logged that no replica holds a pinned snapshot. The changelog now says that its reader may start again. No consumer of these runs was inside a snapshot.
- If all nodes of a new cluster stop within its first 10 s, TTLs pause for 10 minutes, because no `clock` file has a time yet. That deletes nothing early, and was left as it is.

## Not established

- After 0.1.0, TTLs pause for 10 minutes, as the changelog says. A smaller first run saw the pause last 5 minutes, and no run waited for its end.
- In the run from 0.1.0, checking one shard's stream took 62 s instead of about 6 s. The nodes logged nothing meanwhile, and the cause is unknown. It did not recur in the next two runs.
- `demo`, `force-leader`, the membership commands and the systemd unit of the old docs were not run.
