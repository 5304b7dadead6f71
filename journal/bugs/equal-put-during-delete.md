# A running delete removed an edge that was put again with equal values

- Found by: independent tester (model), by reading the code.
- Showed as: The put was acknowledged as `UNCHANGED`, and the earlier delete then removed its edge, although the same shard had decided both.
- Cause: The edge kept the version that the delete covers.
- Fix: Such a put logs a new version, and is `UPDATED`.
- Test: `DeletionOrderTest.equalPutTakesItsEdgeOutOfARunningDelete`.
- Open: If another shard decides the put, it does not know of the delete, and the edge is removed. A fix would need a call to the target's shard before every unchanged put, or the delete in the log of every shard; neither was built. `ErasureCoverageTest.equalPutFromAnotherShardSurvivesARunningDelete` is an expected failure. The delete is unanswered during such a put, so it counts as the earlier of the two.
