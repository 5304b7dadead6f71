# After a change of leader at the disk reserve, puts stayed refused

- Found by: developer (model).
- Showed as: 12 minutes after a failover, the log that had brought a disk to `disk.reserve` had not shrunk.
- Cause: The count of bytes written during the shortage was in the leader's memory, and no put could rebuild it.
- Fix: `DeferredBytes` replicates the count per disk as a system value. A count on each follower would not do: a restarted node leads again.
- Test: `EarlyDeletionTest.writesThatUsedUpTheSpareSpaceAlsoCountAfterAFailover` and `writesThatUsedUpTheSpareSpaceCountOnceAcrossRestartsOfAllNodes`.
- Cost: Up to two small entries per second and shard, while writes continue during a shortage.

## A failure between the count and the floor

- Showed as: The count was cleared before the floor moved, so that it never expired changes twice. If the leader failed in between, puts stayed refused.
- Fix: The count moves to a pending value that also holds the floor's sequence. Each leader applies it while the floor has that sequence,
  so the entry that moves the floor invalidates it atomically. Turning it back into an ordinary count was rejected: a slow search of the
  floor could then end afterwards, and the count would apply twice.
- Test: `EarlyDeletionTest.writesThatUsedUpTheSpareSpaceAlsoCountIfTheLeaderFailsBeforeItLogsTheFloor`.
- Limit: Any move of the floor invalidates the whole count, also one by age, or one that a pin shortens. That errs toward keeping changes.
