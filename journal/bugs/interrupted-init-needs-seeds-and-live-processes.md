# An interrupted `admin init` did not end without seeds, or after two restarts with one replica

- Found by: independent membership tester (model).
- Showed as: Nodes that stayed empty, or shards without a leader.
- Cause: A prepared node asked only its seeds for the map. With one replica, a stored nonce proved nothing, because the disk may be a copy.
- Fix: `PrepareInit` carries the peer addresses, which the node stores and polls. The nonce is also stored in the witness directory, and deleted there before the node serves, so it proves that no process since has served. A shard whose replicas all lose their disks still gets no leader: it cannot be told from one that lost saved writes. A write barrier until all groups exist would tell them apart, but one dead node would then block a new cluster.
- Test: `ClusterLifecycleIT.nodesWithoutSeedsCompleteAnInterruptedInitAfterARestart`, `nodeFoundsItsGroupsIfAllNodesRestartDuringInit`, and `loneReplicaThatReturnsToItsPreparedDiskDoesNotStartEmpty` for the opposite case.
