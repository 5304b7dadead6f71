# Reports failed every time on a live graph

- Found by: an independent tester (model), on the development branch. No release has it.
- Showed as: `MATCH (a:account)-[:transfer]->(b) WHERE b.risk > a.risk RETURN count(*)` got a transient error in 20 of 20 runs beside 20 updates per second.
- Cause: a second read of a vertex that contradicted the first ended the statement. A scan delivered vertices that an edge had already led to, and evicted ones were read again.
- Fix: the statement [keeps its first values](../cypher-read-validation.md#evicted-vertices), and needs no second read.
- Test: `EvictedVertexTest.reportSeesEachVertexInOneStateBesideUpdates`.
- Cost: a statement that scans is planned twice, and one that may need whole vertices again can use its whole memory limit for them.
