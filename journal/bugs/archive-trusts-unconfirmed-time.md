# One node's wrong clock blocked restores, or added later writes to them

- **Found by:** an independent tester (model).
- **How it showed:** a node with a slow clock started alone. The archive then refused the whole day before, or a restore had deletes that began after its time.
- **Cause:** the archiver took that node's wall time for cluster time, as a backward step and as the upper bound of the entries that it read. `confirmed_time_ms` could be such a time too.
- **Fix:** a response says how far its times may be off. An unconfirmed one counts only if the archiver's clock agrees; see [the design](../archive-times.md).
- **Test:** `ArchiveTimeTest`.
- **Cost:** none.
