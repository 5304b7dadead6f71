# A Cypher statement that read an edge twice lost an update

- Found by: an independent tester (model), by reading the code.
- Showed as: Two concurrent runs of `MATCH (a)-[old]->(b) MATCH (a)-[e]->(b) SET e.x = old.x + 1` both committed, and added 1.
- Cause: A statement caches its vertices, but rows hold edges as they were read. The write expected the version of the second read.
- Fix: The write expects the version of the statement's first read. Only a statement that changes edges and has several steps that read them records versions, so a filtered update of a hub needs no more memory.
- Test: `ConcurrentWriteTest.noUpdateOfAnEdgeIsLost`.
