# Review of the changes to tests since release 0.2.0

Reviewed by: independent test reviewer (model), through commit `e9e3d810`. [Later changes](#later-changes) follow below.

| Test or checker | Verdict |
|---|---|
| `DiskDamage` | Was weaker: it also waited for a replica to catch up. It now relies on `isCurrent` alone again; 600 of 600 seeds with disk damage passed |
| `Convergence` | The 60 s cover backfills again, and corrupt segments are no longer excused. The wait for the scrub gave the final reads up to 33 s more; they now end before it. That wait starts again if the damaged node restarts, as the scrub's interval does |
| `Simulation` | Was weaker: a reported loss of expirable history passed without disk damage. Restored |
| `RepairSourceTest` | Covers outages of 1 to 6 s, but would have passed if all copied a snapshot. The outage of 1 s must copy segments again. The former demand for that at 3 s was wrong |
| `ExamplesIT`, `test_examples.py` | Reviewed [below](#third-review). Each waited 60 s for a lease of 60 s, and failed once pins lasted 1 to 2 s longer. Their lease is now 15 s |
| `RepairIT`, sources | As strict, unless a node was measured as slow, as in 1 of 3 runs. `RepairSourceTest` has no such exception |
| `RepairIT`, resumed transfer | Was as strict as before, but wrong: its snapshot could have only 2 MB, and in 2 of 6 runs the copy ended before the last fault. It now copies a larger one, and also resumes after both sources have a newer snapshot. The reviewer wrote this change |
| `GroupExpiryTest` | Was weaker: it allowed one generation per second of joins. The members now expire together and cost exactly one |
| `ClusterLifecycleIT` | Was weaker: the warning could name any node. It must name node 4 again |
| `EarlyDeletionTest` | Its brief shortage has a longer log, but more free space and no later writes. The former case is back as a second test |
| `LeaderTransferTest`, `ClientRoutingTest` | The original window and the single attempt are back; 3 of 3 runs passed |
| `UnreadResponsesIT`, `RevocationIT`, `ClockQuorumTest`, `ReleasedDataIT`, the history checkers | As strict or stricter |
| `NodeStorageTest` | Stricter, except that a hole before the snapshot in an earlier release's directory is accepted, as intended |
| `OverrideChecker` | As strict for mutations: it exempts only changes with equal images, which no mutation logs |
| `AutoSizeLimitTest`, `ClusterClockTest`, `RequestIdReuseTest`, `MirrorOverrideTest`, `MirrorFailureIT`, `PathSearchModel`, `SecurityIT` | The intended behaviour changed; as strict for the new one |
| The 23 `@ExpectedFailure` tests | Each fails for its stated reason, after its setup. Any refused peer could have made `CertificatesIT` pass; the refusal must now name node 99 |

## Later changes

Reviewed by: second independent test reviewer (model), from commit `e9e3d810` through `8187edd5`. This reviewer wrote the corrections below.

| Test or checker | Verdict |
|---|---|
| `RepairIT`, resumed transfer | Stricter. Every fault, assertion and timeout remains, and it adds a kill and a resume after newer snapshots. The larger snapshot puts the last fault inside the transfer, which the test still asserts |
| `Convergence.awaitScrub`, restart | A correct replacement: a restart begins the scrub's interval again. Only one machine can have a flipped bit, so a run without that restart gets no more time |
| `Convergence.awaitScrub`, segments | The fixed 3 s was wrong, since the simulator's own delays can exceed it. But the replacement was weaker: it gave every run more time. The 3 s are back unless the mean delays of a pass exceed 1.5 s. No seeds were run with this correction |
| `CertificatesIT`, restarted replacement | Was weaker: it repeated `replace-node` after any failure. It now waits only for `DescribeNode`, and runs the command once. Without the server's part of `7f6c0c70`, both forms failed with `UNAVAILABLE`, in one run each |
| `ConsumerGroupIT`, handler failure | Was weaker: a delayed exception had replaced the immediate one on a direct executor. Both cases now run |
| `StoredDataImportIT` | Was weaker: the change from an inferred type to `--type` was gone. Restored. `--equal-values` changed the intended behaviour; the edge counts remain, and the refusal is asserted. The case of `1.1` and `1.10` is open again |
| `ImportRolesIT` | The intended behaviour changed. Its removed expected failure is in `StoredDataImportIT` again. It would not notice a snapshot request whose refusal is silently ignored |
| `MirrorOverrideTest` | As strict. It disables the automatic repair after the override, which would otherwise read the test's artificial epoch. The assertions are the same |
| `DeletionOverrideTest` | The faults, workloads and assertions are the same. Four cases became expected failures when their fix was undone. Each fails because the erased vertex exists |
| `ErasureCoverageTest` | As strict. 2,001 is the exact count for its new case, whose last edge has only one half in the shard |
| `BadDiskIT` | Stricter: it adds a command that fails after shard 0, and keeps all assertions |
| `DiskDamage`, `Simulation`, `GroupExpiryTest`, `ErasureDeadlineTest`, `ClusterLifecycleIT`, `SnapshotRestartTest` | Stricter |
| All other changed lines | As strict: extracted methods, new parameters, and faults that are off by default |
| The 33 `@ExpectedFailure` tests | Each has a row in the README's known issues. Each row has such a test, except the one on latency near capacity, which benchmarks show |

## Third review

Reviewed by: third independent test reviewer (model), from commit `8187edd5` through `eb3fe747`. No test was deleted. This reviewer wrote
the corrections below, and each passed in one run.

| Test or checker | Verdict |
|---|---|
| `ExamplesIT`, `test_examples.py` | A timeout equal to the lease was wrong, since a snapshot must hold the log that long. But the lease of 15 s was weaker: it let a pin outlast its lease by 45 s. The timeout is now the lease and 5 s. `StreamPinTest.completedSnapshotHoldsTheLogForOneDefaultLease` checks the default lease in simulated time: the floor rises after 59 to 62 s |
| `StreamPinTest`, outage | Its assertions are stricter, but the consumer that disconnects during the outage was gone. Both cases now run. No earlier test reaches the new maximum time of 180 s |
| `ClientRoutingTest`, removed seed | Was weaker: it passed even if the client never received the older map. The seed must now have sent it |
| `OverrideFailureTest`, blocked move | A correct replacement: no move starts to a stopped node any more, so the destination stops after the start. It now also asserts that the move is still in progress |
| `RevocationIT` | The intended behaviour changed, and it refuses more. A new test covers the former exemption, which needs a setting |
| `StoredDataImportIT` | Stricter for keys. For `1.1` and `1.10` the intended behaviour changed: the second command is refused until `--equal-values` decides. Both edges are still asserted |
| `MainTest` | As strict: a refused `cluster start` leaves exactly its lock file |
| `ShutdownIT`, slow link | As strict: the large response has the same size, rate and window. The stop follows a marker write instead of the first 32 KiB |
| `Convergence`, `CertificatesIT`, `ConsumerGroupIT` | The second reviewer's corrections are stricter. 200 of 200 seeds with disk damage passed |
| `RandomizedClusterTest` | The earlier seeds draw the same random values; joint configurations have additional seeds |
| `DeletionOverrideTest`, `EarlyDeletionTest`, `MoveFailureTest`, `ReplacedHistoryTest`, `ClusterLifecycleIT`, `test_routing.py` | Stricter: expected failures must now pass with unchanged bodies, or assertions were added |
| All other changed lines | As strict: new tests, extracted methods, and options that are off by default |

## Suspension and repair sources

Reviewed by a tester (model) who wrote none of these changes.

| Test | Verdict |
|---|---|
| `RepairIT`, diverted bytes | Was weaker: with the [bug](bugs/one-slow-reply-excludes-repair-source.md) planted again, its formula accepts a leader that sends 98%. The share depends on the machine, so `RepairSourceTest` now bounds it in virtual time, and fails with that bug |
| `ScriptedFailureTest` | Was weaker: nothing checked any more that a refusal names a follower at its `memory.limit`. `SuspensionTest` now does |
| `SnapshotReleaseTest` | Was weaker: the leader's own full disk satisfied it. Now only the followers are full |
| `BadDiskIT`, `EarlyDeletionTest` | The intended behaviour changed. They still reach the refusal and the catch-up on a low disk |
| `ExpiryChecker` | As strict for the earlier faults. Its exemption needs the new `LOW_DISK_SPACE`, but then covers every shard |
| `SnapshotPinChecker` | It forgets only a deleted pin, so a renewal of an existing one still fails |
| `RecoverySimulation`, `SimulationTest` | Stricter: both only add checks |
| `SchemaIT` | As strict: three fields became valid, and three other unknown ones replace them |
