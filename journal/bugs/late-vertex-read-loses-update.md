# A Cypher statement reads a written vertex after its edges

- Found by: an independent tester (model).
- Showed as: concurrent payments under a spending limit left 83 of 100 cards wrong, and all commits succeeded.
- Cause: a vertex whose edge was matched next was first read just before its write, so the expected version included a commit that the sum had missed.
- Fix: [the rule for all reads](../cypher-read-validation.md). A vertex is read before it is expanded, and its out edges that were read at their targets are read again at the vertex.
- Test: `LostUpdateTest.twoRunsHaveASerialResult`, `RandomUpdateTest`.
- Cost: up to two more batched reads in a statement that changes a vertex.
