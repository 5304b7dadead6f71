# A snapshot consumer waited for as long as the last holder was down

- Found by: independent consumer tester (model).
- Showed as: The last node of a rolling restart stayed down. A consumer got only `UNAVAILABLE` for ten leases, although its shard accepted writes.
- Cause: `LostSnapshotCheck` counted a silent member as a holder and relied on the pin's expiry, but the clients renew the pin while they retry.
- Fix: A member that has been silent for one lease counts as lacking the snapshot, so the token gets `TOKEN_EXPIRED`.
- Test: `SnapshotMoveTest.renewedSnapshotExpiresOneLeaseAfterItsLastHolderStopped`.
