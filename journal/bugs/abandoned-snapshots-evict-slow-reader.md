# Abandoned snapshots evicted that of a slow reader

- Found by: independent snapshot tester (model), by reading `SnapshotReads`.
- Showed as: After three killed backups, the next backup gave a connected consumer `TOKEN_EXPIRED`, and the three abandoned snapshots stayed.
- Cause: Only a fetch of rows counted as a read, and the oldest unread snapshot went first. A consumer fetches once per 256 KiB that it handles, and fetches no rows while it catches up.
- Fix: Every open stream that depends on a pin reports it to a replica three times per lease. The reports are not logged, and extend no deadline.
- Test: `SnapshotReleaseTest.abandonedSnapshotsDoNotEvictASlowReader`.
