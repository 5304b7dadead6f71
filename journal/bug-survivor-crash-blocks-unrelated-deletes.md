# A survivor's crash during the repair blocked deletes in an intact shard

- Found by: independent override tester (model).
- Showed as: A delete of an edge within an intact shard got `UNAVAILABLE` until the survivor of another shard's override returned.
- Cause: Since the [flush locks](bug-erasure-skips-edge-after-override.md), the target deferred all deletes of a checked edge's vertex until the source confirmed a flush.
- Open: Ending the deferral when that flush fails was undone, because it [let an erased vertex return](bug-undelivered-rewrite-recreates-erased-vertex.md). Untried: defer only the deletes that select the checked edges.
- Test: `BlockedRepairTest.interruptedRewriteAdmitsDeletesThatDoNotNeedItsSource`, as an expected failure.
