# A repeated restore skipped archived entries, or always failed

- **Found by:** an independent tester (model).
- **How it showed:** after a crash in the founding, the repetition revived a removed TTL, which deleted edges.
- **Cause:** the two founding entries counted as archived log.
- **Fix:** a new session discards the logs that have them, and the unused WAL; see [the design](../restore-runs.md).
- **Test:** `RestoreRunTest.repetitionAfterACrashInTheFoundingHasTheArchivedEntries`.
- **Cost:** that node receives its files again.
