# `status` printed "No problems." while a full disk refused every put

- Found by: independent tester of the operator's tools (model).
- Showed as: With one of three disks below `disk.reserve`, puts got `STORAGE_FULL` in all shards, and no node reported a problem.
- Cause: `DiskSpace` and `MemoryLimit` had only gauges.
- Fix: Each reports a critical problem that names its node, from the flag that refuses the puts.
- Test: `FullFollowerTest.statusNamesANodeWhileItIsBelowItsDiskReserve` and `statusNamesANodeAboveItsMemoryLimit`.
