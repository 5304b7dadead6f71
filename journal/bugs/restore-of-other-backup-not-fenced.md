# A superseded restore of another backup overwrote a completed restore

- Found by: independent operations tester (model).
- Shown by: a restore was paused before its first row, and a restore of another backup completed. The first then overwrote all 200 vertices, including 10 acknowledged writes of an application.
- Cause: a cluster without rows accepted any backup, but `writer_id` is the backup id, so the runs did not fence each other.
- Fix: an incomplete restore excludes every other backup. The state is stored by compare-and-set before the first row, which also orders concurrent commands. A constant `writer_id` would not suffice: it leaves the shards unfenced to which the later run writes no row, and keeps the rows that arrive before the fence.
- Test: `BackupIT.incompleteRestoreWithoutRowsExcludesOtherBackups`.
- Cost: after a restore of the wrong backup has started, the cluster must be created again even if it has no row yet.
