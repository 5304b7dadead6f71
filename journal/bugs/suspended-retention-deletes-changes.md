# Suspending retention lowered the size limit

- Found by: independent tester (model).
- Showed as: Within 3 s of `admin force-leader`, an intact shard lost half of its retained changes, although its fixed `log.retention.size` and its disk had room.
- Cause: The suspended policy had the automatic size, a third of the available space.
- Fix: A suspended policy sets no size until a disk is nearly full, and then the larger of the automatic size and the last known fixed one. The known size alone would not do, because the lost history may have raised it.
- Test: `RetentionRebuildTest.suspensionDoesNotLowerASizeAboveTheAutomaticOne`. Its first version passed without the fix: it shrank the disk after the node's start, which the automatic limit treats as another program's doing.
- Cost: Until an operator sets the policy again, logs can take about 94% of the free space instead of a third.
