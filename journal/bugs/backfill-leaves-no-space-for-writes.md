# The log filled the smallest disk, and puts stayed refused

- Found by: independent repair tester (model). With `log.retention.size: auto`, a follower with a small disk reached `disk.reserve`, both after an
  outage and without any fault.

| Cause | Fix | Test |
|---|---|---|
| The limit started from the leader's disk, before any report of a peer. A small disk then looked like one that another program had just filled | One `AutoSizeLimit` per disk; the lowest applies | `RepairProgressTest.automaticSizeLimitFollowsTheSmallestDisk` |
| A backfill left two segments of space. Retention freed none there, because that replica lacked the oldest entries | Such a replica deletes its oldest segments while a majority of the voters holds them, which expires no token | `RepairProgressTest.backfillThatDoesNotFitYieldsItsSpaceToWrites` |
| At the reserve the limit was suspended, and no put could lower it | It stays in force. After 10 minutes of shortage, the puts that were written during it lower the limit | `EarlyDeletionTest.writesThatUsedUpTheSpareSpaceExpireChangesOnceTheShortageHasLasted` |

- A leader that cannot finish its own backfill applies its disk's limit after those 10 minutes. It would otherwise never raise the floor.
- Not chosen: a limit from the disk's total size, which other programs change on pooled file systems.
- Cost: a replica that deletes segments keeps backfilling until the floor reaches it. The count of puts was
  [at first only in the leader's memory](failover-at-reserve-refuses-puts.md).
- That deletion ignores transfer pins, which is safe. A majority of the voters holds the segment, so a transfer has other sources. Their logs
  must also start earlier, so two replicas cannot rely on each other. `RepairProgressTest.replicaOnALowDiskKeepsTheSegmentsThatARepairingPeerLacks` checks a voter's repair.
