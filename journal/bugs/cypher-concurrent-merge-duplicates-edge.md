# Concurrent Cypher `MERGE`s created two edges, or failed for good

- Found by: an independent tester (model), by reading the code and by racing six clients.
- Showed as: `MERGE (a)-[:e]->(b)` created a second edge if another one committed between its match and its creation; with a key and no direction, it raised a constraint error. If it had also merged both endpoints, 131 of 900 racing statements were refused as not atomic, which no driver retries.
- Cause: The creation took an identity that was taken since the match for an edge that does not match. And a statement could match an edge between vertices that it had found missing, so it wrote both vertices instead of the edge.
- Fix: `MERGE` matches again if an identity is taken. A writing statement sees no stored edge at a vertex that its transaction has found missing, so its commit conflicts. A reading statement now sees those edges, also by key.
- Test: `ConcurrentWriteTest.mergesCreateOneEdge`, `NativeCommitTest.readingStatementSeesANewEdgeOfAMergedVertex`.
