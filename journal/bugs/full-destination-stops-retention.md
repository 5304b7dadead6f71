# A snapshot copy that could not finish stopped retention on its sources

- Found by: independent repair tester (model). A shard moved to a node whose disk was smaller than its snapshot. The other replicas deleted no
  segment, kept an erased value, and sent over 2 GB a minute.
- Cause: Each failed attempt was repeated at once, and its requests renewed the sources' pins on the same old snapshot.
- Fix: A snapshot copy starts only if it fits. After any local failure the receiver releases its pins, `CopyBackoff` delays the retry, and
  `status` names the error. Copies of segments have the same backoff and report.
- Not chosen: renewing a pin only for new chunks. Each request for a manifest pins the log too, and the resending would remain.
- Cost: after a local failure, a copy starts again if its sources have written a later snapshot. A failed 1 GiB copy delays its retry by up to 512 s.
- Test: `RepairProgressTest.snapshotThatDoesNotFitPinsNoLogAndIsReported` and `snapshotThatCannotBeSyncedIsRetriedWithBackoff`.
