# A survivor's crash during the repair blocked deletes in an intact shard

- Found by: independent override tester (model).
- Showed as: A delete of an edge within an intact shard got `UNAVAILABLE` until the survivor of another shard's override returned.
- Cause: Since the [flush locks](bug-erasure-skips-edge-after-override.md), the target deferred all deletes of a checked edge's vertex until the source confirmed a flush.
- Fix: The deferral also ends when that flush fails. This alone would let a delete miss a rewritten edge, which
  [a narrower rule](bug-delete-skips-rewritten-edge.md) now prevents. An erasure has no bound for such a source.
- Cost: If the source is silent, the deferral lasts for the flush's timeout, about 7 s.
- Test: `BlockedRepairTest.interruptedRewriteAdmitsDeletesThatDoNotNeedItsSource`.
