# After an override with a lower epoch, no replica satisfies the bookmarks of new edges

- Found by: independent override tester (model).
- Showed as: The survivor of an override (epoch 6) received one edge from an intact shard and was wiped. A second override reached no other node, and took epoch 1.
  `FOLLOWER` reads of the target with the bookmarks of new edges got `REPLICA_TOO_STALE`, 5 of 5. `status` listed no problem. 0.2.0 has the bug too.
- Cause: `MirrorChannel.getPeerIndex` and `MirrorLink.recordProgress` keep the maximum of the target's positions, whose high bits hold the epoch.
  The intact shard therefore puts the lost history's position into new bookmarks, and `awaitBookmark` aborts for an epoch above the applied one.
  In the simulator, the link still holds epoch 3 after an edge was saved in epoch 2, and the same read succeeds without the bookmark.
- Open: No fix was attempted. Use a `LEADER` read without the bookmark.
- Wrong guess: Another `force-leader` on the shard's leader would raise the epoch, as it does for [refused mirrors](bug-second-override-fences-mirrors.md).
  In the simulator it gets `CONDITION_FAILED`, "node 2 leads shard 0, so it needs no override".
- Test: `ConcurrentOverrideTest.lowerEpochSatisfiesTheBookmarkOfANewEdge` is expected to fail.
