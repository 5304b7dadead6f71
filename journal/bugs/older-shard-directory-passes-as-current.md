# A shard directory from before a rebuild counted as current

- Found by: independent tester (model), on real processes.
- Showed as: After `force-leader`, a node got an older copy of `shards/0` back. It answered with a write of the abandoned history, and acknowledged entries that it did not store.
- Cause: The start accepted any files that ended after the WAL's base, whatever their term. Shorter files were kept as the prefix for a repair, which halted the node in the simulator.
- Fix: The start quarantines a shard's files if their end has an earlier epoch than the WAL has at that index, or if the snapshot has an earlier epoch than the segments.
  Terms are not compared: a WAL may hold an uncommitted entry of a later term at an index that a repair has committed.
- Second fix: The first one missed shorter files if the WAL's replay began in the middle of the log, which leaves the term of its base unknown. After a gap, all its entries now count.
- Also fixed: `MetadataImage.load` took the first intact copy. It now takes the newer one.
- Test: `AbandonedFilesTest`.
- Limits: Old files that are also damaged, and end before the WAL's base, are kept as a prefix. Files of another cluster in the same epoch are not detected.
