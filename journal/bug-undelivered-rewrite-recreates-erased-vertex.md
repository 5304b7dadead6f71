# An undelivered rewrite recreated an erased vertex

- Found by: independent override tester (model).
- Showed as: The survivor of an override was cut off between a rewrite and its mirror. An erasure of the target succeeded meanwhile, and the vertex and its edge returned afterwards.
- Cause: The deferral of deletes ended when the flush failed, and without an in half the erasure left no bound.
- Fix: The deferral lasts until the flush succeeds. It is only in memory, so the bug remains if the target's leader changes meanwhile. Untried: log it.
- Test: `BlockedRepairTest.timeWindowWaitsForAnInterruptedRewriteWhileTheTargetKeepsItsLeader`. `timeWindowSelectsTheSurvivingTimestampOfAnUnavailableSource`, an expected failure, has the change of leader.
- Cost: Deletes of those vertices [wait for the source](bug-survivor-crash-blocks-unrelated-deletes.md).
