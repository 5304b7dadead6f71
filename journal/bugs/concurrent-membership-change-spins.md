# A membership change retried without a delay while another was uncommitted

- Found by: the simulator (seed 38), as a busy loop on a node with a slow disk.
- Cause: The leader compared the caller's version with an uncommitted one, and the caller read the committed one again.
- Fix: The refusal waits for the commit.
- Test: `MoveFailureTest.changeWaitsForTheCommitOfAConcurrentOneWithoutPolling`.
