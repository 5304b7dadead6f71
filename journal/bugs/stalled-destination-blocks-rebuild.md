# An empty node with a stalled disk blocked a rebuild

- Found by: independent tester of fixes (model).
- Showed as: No replica of a dead node was rebuilt in 45 s, and `status` only said to wait.
- Cause: The moves waited for a spare node whose disk did not respond. Only WAL writes were monitored, and that node had none.
- Fix: A stalled write of the cluster map is reported too, with `admin drain` as the remedy.
- Second fix: The planner knew only whether a node answers. A node whose write has been pending for 5 s now reports that to the others (`DiskStallReports`). It receives no new move, and its moves are undone like those to a dead node once the stall exceeds `node.dead.timeout`. Its other replicas stay until it is drained.
- Result: On five processes with a timeout of 10 s, all four shards were rebuilt 24 s after the kill. Before, two still waited after 50 s.
- Test: `StalledDiskTest.statusNamesAnEmptyDestinationWhoseDiskStalls`, `moveLeavesADestinationWhoseDiskStalls` and `undoneMoveRestartsWhenTheDiskOfItsDestinationRecovers`.
- Cost: One small message per second from a stalled node to every node. `rebalance` calls a stalled node unreachable.
