# After an override with a lower epoch, no replica satisfies the bookmarks of new edges

- Found by: independent override tester (model).
- Showed as: The survivor of an override (epoch 6) received one edge from an intact shard and was wiped. A second override reached no other node, and took epoch 1.
  `FOLLOWER` reads of the target with the bookmarks of new edges got `REPLICA_TOO_STALE`, 5 of 5. `status` listed no problem. 0.2.0 has the bug too.
- Cause: `MirrorChannel.getPeerIndex` and `MirrorLink.recordProgress` keep the maximum of the target's positions, whose high bits hold the epoch.
  The intact shard therefore puts the lost history's position into new bookmarks, and `awaitBookmark` aborts for an epoch above the applied one.
  In the simulator, the link still holds epoch 3 after an edge was saved in epoch 2, and the same read succeeds without the bookmark.
- Fix: After a [switch between concurrent histories](second-override-fences-mirrors.md), bookmarks take the position from `PeerHistories`, which logs it with each trim.
- Rejected: Resetting the link's position by a log record. `LinkSummary` combines these records out of order, which is right only for a maximum.
- Wrong guess: Another `force-leader` on the shard's leader would raise the epoch, as it does for refused mirrors.
  It got `CONDITION_FAILED`, because the survey ignored the epoch in that position. It now includes the followed epoch.
- Test: `ConcurrentOverrideTest.lowerEpochSatisfiesTheBookmarkOfANewEdge` and `lowerEpochSatisfiesABookmarkFromTheNextLeaderOfTheNeighbor`.
