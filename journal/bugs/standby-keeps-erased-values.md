# A standby kept an erased value after its next snapshots

- **Found by:** an independent tester (model).
- **How it showed:** the value stayed in a segment until 16 MiB of log had followed.
- **Cause:** only whole segments were deleted.
- **Fix:** the log is trimmed to the snapshot's position, also at the start of a session.
- **Test:** `RestoreRunTest.standbyDropsAnErasedValueWithItsNextSnapshot`.
- **Cost:** a copy of at most one segment per snapshot.
