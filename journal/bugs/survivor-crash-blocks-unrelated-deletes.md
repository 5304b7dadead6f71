# A survivor's crash during the repair blocked deletes in an intact shard

- Found by: independent override tester (model).
- Showed as: A delete of an edge within an intact shard got `UNAVAILABLE` until the survivor of another shard's override returned.
- Cause: Since the [flush locks](erasure-skips-edge-after-override.md), the target deferred all deletes of a checked edge's vertex until the source confirmed a flush.
- Failed attempt: Ending the deferral when that flush fails was undone, because it [let an erased vertex return](undelivered-rewrite-recreates-erased-vertex.md).
- Fix: A deferral names a vertex, direction and label (`EdgeListId`), like the check for running deletes. It ignores time windows, because the halves' timestamps may differ.
- Test: `BlockedRepairTest.interruptedRewriteAdmitsDeletesThatDoNotNeedItsSource`.
