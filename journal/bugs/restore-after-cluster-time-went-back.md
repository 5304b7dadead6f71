# A restore to a time was wrong after cluster time had gone back

- **Found by:** an independent tester (model), by reading the code. The simulator skips its checks of times in runs with a wrong clock.
- **How it showed:** most clocks were 10 minutes ahead for 3 minutes. A restore to a time after their correction reported success, but lacked every write since the error. With clocks that were behind, a restore to a time before the error had later writes.
- **Cause:** the binary search over increments, and the stop at a group's first later entry, both assume that times rise.
- **Fix:** the archiver records the periods that cluster time has passed twice, and a restore refuses those. Pruning moves its horizon before such a period. The log bounds a step only by two entries, so a step during an outage of the archiver covers the whole outage.
- **Rejected:** a new chain at each step, because a standby would stop until all snapshots are copied again.
- **Test:** `ArchiveTest.restoreAfterAnErrorOfClusterTimeIsExactOrRefused`.
