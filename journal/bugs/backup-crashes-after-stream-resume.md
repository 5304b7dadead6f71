# A backup crashed when its stream resumed

- Found by: independent data tools tester (model).
- Shown by: a pause of 1 s or a restart of one node during writes gave a stack trace.
- Cause: a resumed snapshot stream continues with later changes, and `ShardBackup.onChange` threw.
- Fix: the backup ignores changes and ends with the snapshot.
- Test: `BackupIT.backupSurvivesARestartAfterAWrite`.
- Cost: None.
