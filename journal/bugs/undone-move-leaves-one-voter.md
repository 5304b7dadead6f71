# Undoing a finished move lost a voter or the retained log

- Found by: independent tester of the core (model).
- Showed as: A shard finished a move while the metadata group was down, and the destination was then drained while it was down. With two replicas, one voter remained and acknowledged writes that a single wipe lost. With three, two such undos did the same. With one replica, all 2,000 retained changes were lost.
- Cause: An undo removed the destination at once, also if it had already replaced the old member.
- Fix: In that case the leader reports the move as complete, and the planner starts an ordinary move with all its checks. A dead voter is also removed early only if at least two remain; that case was found by reading (`MoveFailureTest.moveFromADeadNodeNeverLeavesOneOfTwoVoters`).
- Second find: An independent tester of fixes (model) showed that the first version missed an old member that was demoted but not yet removed (`MoveExecutorTest`).
- Test: `MoveFailureTest.undoOfAMoveThatTheShardHasFinishedKeepsTheRetainedLog`.
