# `replace-node` with the same id did not wait for damaged segments

- Found by: code reviewer (model).
- Showed as: A replica with damaged segments had `backfilling: false`, for which the command waits, and `status` listed no problem.
- Cause: The field covered only a missing start of the log.
- Fix: It also covers damaged segments.
- Test: `SafeToStopTest.replicaWithADamagedSegmentIsReportedAsBackfilling`. A related suspicion was wrong: `SegmentRestorer` accepts a loose lag bound as proof of a connection, but that bound needs a live leader, and ends long before `node.dead.timeout` (`IsolatedBackfillTest`).
