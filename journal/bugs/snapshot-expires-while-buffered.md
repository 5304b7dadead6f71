# Snapshots expired while their consumers were reading

- Found by: independent client tester (model).
- Showed as: `TOKEN_EXPIRED` after a node restart, or for a member that joined a group, with a handler of 5 ms per row.
- Cause: The pin lasted while a node was sending. The clients buffer 512 KiB per shard, which can take many leases to handle.
- Fix: Batches state `snapshot_lease_ms`, and both clients call `RenewSnapshot` by timer until they have handled a batch without it. A node's release, which can also arrive late, now only allows eviction and no longer frees the log.
- Test: `SnapshotLeaseIT`, `test_snapshot_lease.py` and `StreamPinTest.renewalsKeepASnapshotThatWasSentCompletely`.
- Cost: The log after a snapshot is kept one lease longer. Pin format 2; format 1 is still read.
