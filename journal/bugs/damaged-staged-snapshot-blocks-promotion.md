# One flipped bit on a standby made every promotion fail

- **Found by:** an independent tester (model).
- **How it showed:** each attempt reported the same corrupt file.
- **Cause:** the node kept the file, and reported it as present.
- **Fix:** it discards the shard, and the command stages it again.
- **Test:** `RestoreRunTest.damagedStagedSnapshotIsSentAgain`.
- **Cost:** none.
