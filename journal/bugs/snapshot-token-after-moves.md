# Moving all replicas expired a running bootstrap

- Found by: independent membership tester (model).
- Showed as: `TOKEN_EXPIRED` with the third of three drains.
- Cause: A new replica starts from the latest checkpoint and lacks the views of earlier pins.
- Fix: `SnapshotMoveGuard` delays a move while only the leaving node holds a pinned snapshot, unless a member does not answer. Waiting for every unexpired pin failed the simulator's progress check (seed 17): an abandoned snapshot held a move for its whole lease. Only a pin renewed within half a lease counts now.
- Test: `SnapshotMoveTest`.
- Cost: That one move waits for the bootstrap, at most for `stream.snapshot.time.max`.
