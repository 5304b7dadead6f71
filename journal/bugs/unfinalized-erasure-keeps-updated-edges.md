# Before the finalization, an erasure kept updated edges after a failover

- Found by: an independent tester (model).
- Showed as: 469 edges still had the erased value, after the leader of the vertex's shard was killed.
- Cause: the set of updated edges was stored only from feature level 2 on.
- Fix: it is stored [in a format of level 1](../erasure-and-updates.md#before-the-finalization). A plain delete that reaches such an edge first now also streams it as erased.
- Test: `ErasureCoverageTest.erasureCoversEdgesThatAreUpdatedMeanwhile`. Its unfinalized runs had started at level 2, and now start at level 1.
- Cost: none. A leader that still runs 0.4.0 behaves as that release does.
