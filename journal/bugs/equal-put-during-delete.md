# A running delete removed an edge that was put again with equal values

- Found by: independent tester (model), by reading the code.
- Showed as: The put was acknowledged as `UNCHANGED`, and the earlier delete then removed its edge, although the same shard had decided both.
- Cause: The edge kept the version that the delete covers.
- Fix: Such a put logs a new version, and is `UPDATED`.
- Test: `DeletionOrderTest.equalPutTakesItsEdgeOutOfARunningDelete`.
- Not changed: If another shard decides the put, it does not know of the delete. The put then found its edge present while the delete was unanswered, so it counts as the earlier of the two.
