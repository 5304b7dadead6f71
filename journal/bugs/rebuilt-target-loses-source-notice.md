# A delete in a rebuilt shard missed an edge that was acknowledged with `wait_for: SOURCE`

- Found by: independent tester (model), by reading `EarlyAcknowledgements`.
- Showed as: `delete_vertex` succeeded while the source's shard was unreachable, so an earlier acknowledged edge recreated the vertex.
- Cause: The survivor lacked the source's notice. Only a new leader of the source sent it again, but an intact shard keeps its leader.
- Fix: A source forgets its committed notices when the recovery plan changes.
- Test: `WaitForSourceRebuildTest.deleteInATargetThatLostItsNoticeStillNeedsTheSource`.
