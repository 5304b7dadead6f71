# `restore --resume` overwrote any cluster with any backup

- Found by: code reading (model).
- Shown by: the flag only skipped the check for existing data.
- Cause: the cluster did not record that a restore had begun.
- Fix: the metadata group stores the backup id, an epoch and whether the restore is complete. `--resume` needs the same backup, and writes nothing after completion.
- Test: `BackupIT.resumeCompletesOnlyAnInterruptedRestoreOfTheSameBackup`.
- Cost: two RPCs. A restore that 0.2.0 began must be repeated in a new cluster.
