# After a change of leader at the disk reserve, puts stayed refused

- Found by: developer (model).
- Showed as: 12 minutes after a failover, the log that had brought a disk to `disk.reserve` had not shrunk.
- Cause: The count of bytes written during the shortage was in the leader's memory, and no put could rebuild it.
- Fix: `DeferredBytes` replicates the count per disk as a system value. A count on each follower would not do: a restarted node leads again.
- Test: `EarlyDeletionTest.writesThatUsedUpTheSpareSpaceAlsoCountAfterAFailover` and `writesThatUsedUpTheSpareSpaceCountOnceAcrossRestartsOfAllNodes`.
- Cost: Up to two small entries per second and shard, while writes continue during a shortage.
- Limit: The count is cleared before the floor moves, so that it never expires changes twice. If the leader fails in between, an operator must free space or lower the retention.
  `EarlyDeletionTest.writesThatUsedUpTheSpareSpaceAlsoCountIfTheLeaderFailsBeforeItLogsTheFloor` is its expected failure. A fix must log both values atomically, although the floor is found asynchronously.
