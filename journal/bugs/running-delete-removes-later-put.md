# A running delete removed an edge that another shard had put unchanged

- Found by: an independent tester (model).
- Showed as: the put was acknowledged as `UNCHANGED` after the delete had begun, and the edge was gone afterwards.
- Cause: the edge kept a version that the delete covers, and the source's shard did not know of the delete.
- Fix: such a put [first reads the deletions of its target](../puts-during-deletes.md).
- Test: `ErasureCoverageTest.equalPutFromAnotherShardSurvivesARunningDelete`, at both feature levels.
- Cost: one round trip to the target's shard for a put that changes nothing, and `UNAVAILABLE` if that shard does not answer.
