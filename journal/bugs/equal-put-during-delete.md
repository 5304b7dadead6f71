# A running delete removed an edge that was put again with equal values

- Found by: independent tester (model), by reading the code.
- Showed as: The put was acknowledged as `UNCHANGED`, and the earlier delete then removed its edge, although the same shard had decided both.
- Cause: The edge kept the version that the delete covers.
- Fix: Such a put logs a new version, and is `UPDATED`.
- Test: `DeletionOrderTest.equalPutTakesItsEdgeOutOfARunningDelete`.
- Elsewhere: [A put that another shard decides](running-delete-removes-later-put.md) had the same fault.
