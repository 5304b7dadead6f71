# Late batches of an interrupted import or restore overwrote newer data

- Found by: independent data tools tester (model).
- Shown by: after `--resume` had completed, a paused node or a retransmitting kernel delivered batches of the first run, and values reverted.
- Cause: nothing ordered the requests of two runs.
- Fix: `WriteRequest` has `writer_id` and `writer_epoch`. A shard logs the highest epoch and refuses lower ones with `FENCED`. A late batch that precedes the new run is harmless, because its rows are written again. An import takes the id from its fingerprint and the epoch from cluster time and its progress file; a restore takes both from the stored restore state. Deterministic request ids would not do: a timer cuts the batches of an import. Each shard keeps the last 1,024 writers, which bounds memory without trusting a clock.
- Test: `ImportExportIT.lateBatchOfAnInterruptedImportIsFenced`, `BackupIT.resumeCompletesOnlyAnInterruptedRestoreOfTheSameBackup`.
- Cost: two API fields, one system value per run and shard, one byte per shard call, and progress file format 3. An import of a changed file is another writer, and does not fence the first.
