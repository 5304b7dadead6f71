# A move within a group expired its snapshot

- Found by: independent client tester (model).
- Showed as: `TOKEN_EXPIRED` for a member that joined while another read a snapshot of 64 shards at 2 ms per row.
- Cause: The old owner stops renewing when its batch returns, and the new one starts after `onAssigned`. Both callbacks wait behind the batches of other shards, for longer than a lease.
- Fix: `GroupMonitor` renews the snapshots of a group while it has members, for every kind of client.
- Test: `StreamPinTest.groupKeepsAnUnreadSnapshotOnlyWhileItHasMembers`.
- Cost: One more log entry per shard each 10 s while a group reads a snapshot.
