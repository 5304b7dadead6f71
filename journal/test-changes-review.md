# Review of the changes to tests since release 0.2.0

Reviewed by: independent test reviewer (model), through commit `e9e3d810`.

| Test or checker | Verdict |
|---|---|
| `DiskDamage` | Was weaker: it also waited for a replica to catch up. It now relies on `isCurrent` alone again; 600 of 600 seeds with disk damage passed |
| `Convergence` | The 60 s cover backfills again, and corrupt segments are no longer excused. The wait for the scrub gave the final reads up to 33 s more; they now end before it. That wait starts again if the damaged node restarts, as the scrub's interval does |
| `Simulation` | Was weaker: a reported loss of expirable history passed without disk damage. Restored |
| `RepairSourceTest` | Covers outages of 1 to 6 s, but would have passed if all copied a snapshot. The outage of 1 s must copy segments again. The former demand for that at 3 s was wrong |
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
