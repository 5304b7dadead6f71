# After a reboot, a lone replica still dropped saved writes silently

- Found by: independent storage tester (model).
- Cause: Only the witness knew the end of the WAL, and a reboot erases it. A WAL that was lost before the first segment also looked like a new disk.
- Fix: With one replica, `wal.end` records each synced frame before it is acknowledged. A record at an orderly stop, or one without a sync, would miss a power loss.
- Cost: a second, sequential `fdatasync` per group commit, only with one replica.
- Test: `NodeStorageTest`.
