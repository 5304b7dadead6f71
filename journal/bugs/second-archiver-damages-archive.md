# A second archiver on S3 could damage the archive

- Found by: an engineer (model), by reading the code; not reproduced.
- Would show as: a snapshot that is not the file that the manifest names, or a chain that a pruner has deleted.
- Cause: snapshots are uploaded without a condition, under a key that two replicas' files of one index shared. And a paused writer adopted its manifest before it had noticed a later one, so its pruner could act on it until the process ended.
- Fix: the key has the file's hash. A manifest is adopted after that check. A new archive refuses a server that ignores `If-None-Match`.
- Test: `ArchiveCopyTest.oneOfTwoWritersStopsAndTheArchiveStaysIntact` interleaves two writers, and `ArchiveIT` runs two processes on one bucket.
