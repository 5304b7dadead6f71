# `safe-to-stop` counted a node that was shutting down

- Found by: independent tester of the operator's tools (model).
- Showed as: A paused consumer prolonged the shutdown of node 1 to 10 s. Meanwhile the check approved node 2, after whose stop no shard had a majority.
- Cause: `QuorumProbe` did not know that its node was stopping.
- Fix: `Node` holds that state from the start of the handover. Its replicas then count for no majority, and `status` lists the node.
- Test: `SafeToStopTest.nodeThatIsShuttingDownDoesNotCount`.
- Limit: A stopping node still counts as the relay of a broken link. `status` lists such a link as a problem.
