# Concurrent `MERGE`s of two different paths shared one node

- Found by: an independent tester (model), by reading the code. It was in no release.
- Showed as: `(a)-[:e]->(:m)-[:e]->(b)` and `(b)-[:e]->(:m)-[:e]->(a)` both committed, with one `m`. That added the path from `a` to `a`.
- Cause: The derived key was a sum over the pattern's elements, which ignored what each edge connects. A merged node without properties is created by its edge, so no condition failed.
- Fix: Each edge is hashed with its endpoints, and for such a node with its direction.
- Test: `ConcurrentWriteTest.mergesOfDifferentPathsDoNotShareANode`.
