# CPU of an idle node

The target, almost no CPU, is missed. In an empty default cluster (3 nodes, 64 shards, two loops each) on a shared 8-core VM,
each node used 5.3-6.6% of a core from 60 to 80 s after its start.

| Threads of one node | Percent of a core | Wake-ups/s |
|---|--:|--:|
| Event loops | 4.0 | 136 |
| ZGC's director | 0.8 | 98 |
| Compilers | 0.5 | 3 |
| Disk sampling | 0.3 | 9 |
| Searches for the retention floor | 0.1 | 9 |

Nothing spins: a loop's wake-up costs 290 µs on this VM. The largest parts are polling and the Raft ticks and heartbeats
of 65 groups.

Three changes were tried together: skipping settled shards in `MoveExecutor`, searching for the floor every 10 s while only
age can expire entries, and aligning the disk sample with the other timers. With two clusters side by side, nodes used
6.0, 6.7 and 6.0% against 7.1, 7.3 and 6.8%. They are not included: the gain is 12%, and they shift the simulator's schedule
so that `QueryLimitsTest` sees only one of the two timeout codes that it requires.

Sampling a nearly empty disk only once a second was dropped too. In `ScriptedFailureTest`, suddenly full disks then gave
`NO_QUORUM` instead of `STORAGE_FULL`.

A large gain needs quiescent groups, with one heartbeat per pair of nodes. That changes failure detection and the bound on
`lag_ms`, and was not built.
