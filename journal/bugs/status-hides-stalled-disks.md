# `status` printed "No problems." while stalled disks let a shard commit nothing

- Found by: independent tester of the operator's tools (model).
- Showed as: With the disks of a leader and a follower blocked, 15 of 15 puts got `OUTCOME_UNKNOWN`, and no problem named a shard or a node.
- Cause: A replica lagged only relative to the commit index, which did not advance.
- Fix: `WalStallMonitor` reports a node whose WAL has been writing or syncing one frame for 5 s.
- Test: `StalledDiskTest.statusNamesTheNodesWhileTheirDisksStall`.
