# A restore to a time before a rebuild reused the rebuild's versions

- **Found by:** an independent tester (model), by reading the code.
- **How it showed:** the restored cluster had the same epoch as the lost history after `admin force-leader`, so an `expected_version` from that history could match another write.
- **Cause:** the new epoch exceeded only those of the restored cut.
- **Fix:** it exceeds those of all chains of the archive.
- **Test:** `ArchiveTest.restoreToATimeBeforeARebuildDoesNotReuseItsEpoch`.
