# Readers took pruned objects for damage

- **Found by:** an independent tester (model); the standby's case by a developer (model) on a loaded machine.
- **How it showed:** `backup verify` failed beside a running archiver, a copy refused `--until`, and a standby exited.
- **Cause:** they trusted a manifest from before the pruning.
- **Fix:** a verification checks a missing object against the present manifest, a search by time omits the missing oldest objects, and a standby retries.
- **Test:** `ArchiveCopyTest.manifestFromBeforeAPruningRestoresTheTimesThatRemain`, `RestoreRunTest.standbyRetriesATransferThatAPruningHasOvertaken`.
- **Cost:** three listings per chain.
