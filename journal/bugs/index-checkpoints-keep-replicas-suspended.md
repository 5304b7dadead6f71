# Index checkpoints kept replicas suspended

- Found by: an independent tester (model), by reading the code. It was never released.
- Showed as: a full index node with replicas had missed 15 MiB. After 24 MiB were freed in steps of 4 MiB, all five replicas were still suspended.
- Cause: suspended replicas return only when the disk has room for all that they have missed. The checkpoints took each freed byte above twice `disk.reserve`, and were deleted only below it. So the operator had to free the size of the index too.
- Fix: the space of the checkpoints excludes the estimated growth of the suspended replicas.
- Test: `IndexCheckpointTest.checkpointsLeaveTheSpaceThatSuspendedReplicasNeed`.
