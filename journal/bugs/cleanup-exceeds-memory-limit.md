# A cleanup that deletes nothing exceeds the memory limit

- Found by: an independent tester (model), on the development branch. No release has it.
- Showed as: `MATCH (c:card) WHERE NOT (c)--() DETACH DELETE c` exceeded 64 MiB on 150,000 cards with one edge each.
- Cause: the validation of reads kept about 600 bytes for each vertex at which a read had returned an edge.
- Fix: an ended read shrinks to a summary that holds its first edge, which leaves about 170 bytes. That still took twice the memory of 0.4.0, so the statement now also evicts its cached vertices at the limit.
- Test: `BudgetTest.cleanupThatDeletesNothingNeedsLittleMemoryForEachVertexWithAnEdge` and `cleanupEvictsVerticesAtTheMemoryLimit`.
- Cost: an evicted vertex is read again if the statement needs it. See the [measurements](../cypher-read-validation.md#cost).
