# An erasure kept the edges that were updated during it

- Found by: independent tester (model).
- Showed as: 8 to 14 of 2,000 edges still had the cardholder's name after each acknowledged erasure, beside writers that only incremented a counter.
- Cause: A deletion covers the versions that existed at its start. An update keeps the properties, and replaces the version.
- Fix: [Puts wait, or their edges are tracked](../erasure-and-updates.md).
- Test: `ErasureCoverageTest.erasureCoversEdgesThatAreUpdatedMeanwhile`, `DeletionOrderTest`. `ErasureChecker` no longer excuses an update.
- Cost: A put of an edge that is being erased can wait, and gets `UNAVAILABLE` at its timeout.
