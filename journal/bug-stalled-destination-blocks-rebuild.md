# `status` did not name an empty node whose stalled disk blocked a rebuild

- Found by: independent tester of fixes (model).
- Showed as: No replica of a dead node was rebuilt in 45 s, and `status` only said to wait.
- Cause: The moves waited for a spare node whose disk did not respond. Only WAL writes were monitored, and that node had none.
- Fix: A stalled write of the cluster map is reported too, with `admin drain` as the remedy.
- Open: The moves still wait until the disk responds or the node is drained, because the planner knows only whether a node answers. No fix was attempted.
- Test: `StalledDiskTest.statusNamesAnEmptyDestinationWhoseDiskStalls`. `moveLeavesADestinationWhoseDiskStalls` is an expected failure.
