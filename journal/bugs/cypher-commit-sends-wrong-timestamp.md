# A Cypher commit kept or refused the wrong edge timestamp

- Found by: an independent tester (model), by reading the code.
- Showed as: An edge that one transaction deleted and created again kept its old `timestamp_ms`, so time windows missed it. `SET e.x = 1` was refused on an edge whose stored timestamp looks like seconds.
- Cause: Cypher and its in-memory test graph took a put without a timestamp to mean the commit time. The store keeps an existing edge's timestamp.
- Fix: A replacing edge names its timestamp, and an update omits an unchanged one. The test graph follows the store.
- Test: `NativeCommitTest.edgeThatIsCreatedAgainGetsANewTimestamp`, `updateKeepsAStoredTimestampThatLooksLikeSeconds`.
