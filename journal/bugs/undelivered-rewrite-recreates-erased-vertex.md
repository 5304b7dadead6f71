# An undelivered rewrite recreated an erased vertex

- Found by: independent override tester (model).
- Showed as: The survivor of an override was cut off between a rewrite and its mirror. An erasure of the target succeeded meanwhile, and the vertex and its edge returned afterwards.
- Cause: Without an in half the erasure leaves no bound, so only the deferral of deletes protects it. That deferral had three gaps:
  it ended when the flush failed, it was only in the leader's memory, and a `delete_vertex` of an absent vertex ignored it.
- Fix: The target logs the deferral in the entry whose commit permits the rewrite (`RewriteDeferrals`). Each leader resumes it, and removes it once the source confirms a flush.
  The source took its flush lock before that entry, so every such flush includes the rewrite. A `delete_vertex` of an absent vertex waits too.
- Rejected: Refusing a rewrite that an earlier leader has checked. The source has committed the out half by then, and its later mirrors follow that one in order.
- Cost: Deletes that select a checked edge's target and label [wait for the source](survivor-crash-blocks-unrelated-deletes.md), now across elections too.
  Each page with a mismatch logs its targets and labels, and one more entry.
- Limit, by reading: An override of the target's shard can lose the deferral, and a leader of release 0.2.0 ignores it.
- Test: `BlockedRepairTest` (`interruptedRewriteDoesNotRecreateAnErasedVertex`, `erasureOfAnAbsentVertexWaitsForAnInterruptedRewrite`,
  `timeWindowSelectsTheSurvivingTimestampOfAnUnavailableSource`) and `ErasureOverrideIT`.
