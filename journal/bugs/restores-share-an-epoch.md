# Two restores of one archive gave different writes the same versions

- **Found by:** an independent tester (model), by reading the code.
- **How it showed:** an `expected_version` from one restored cluster could match in the other.
- **Cause:** the epoch depended only on the archive.
- **Fix:** it is random; see [the design](../restore-runs.md#versions-of-two-restores).
- **Test:** `RestoreRunTest.restoresOfOneArchiveGetDifferentEpochs`.
- **Cost:** a restore uses up to a 32nd of the remaining epochs. One pair in 1,024 still collides.
