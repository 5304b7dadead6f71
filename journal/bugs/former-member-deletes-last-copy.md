# A former member deleted the last copy of a lost shard

- Found by: independent tester (model), by reading. Reproduced in the simulator.
- Showed as: A shard moved away from a node that was down, and then lost all its replicas. The node returned, got the newer map, and deleted its old copy. `force-leader` then rebuilt the shard without a replica.
- Cause: Before the first rebuild, the map alone decided a deletion.
- Fix: A replica that knows no leader is deleted only after a current replica has reported a committed configuration without it, as after a rebuild.
- Test: `RebuildLossTest.formerMemberKeepsTheLastCopyOfALostShard`.
- Cost: Such a copy keeps its disk space until a current replica answers.
