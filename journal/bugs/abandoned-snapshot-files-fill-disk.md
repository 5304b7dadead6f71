# The files of abandoned snapshots kept a disk full

- Found by: independent snapshot tester (model), by reading `FloorAdvancer`.
- Showed as: A disk at its reserve kept three superseded copies of a shard for killed readers, until `stream.snapshot.time.max`.
- Cause: A full disk ended only the snapshots that kept the log above `log.retention.size`. Their files did not count.
- Fix: While a replica's disk is at its reserve, the leader evicts the superseded snapshots that no stream has had open for a lease.
- Test: `SnapshotReleaseTest.fullDiskDeletesTheSupersededFilesThatNobodyReads`.
