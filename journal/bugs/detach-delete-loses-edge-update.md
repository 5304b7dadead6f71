# `DETACH DELETE` deletes an edge that changed after its statement tested it

- Found by: an independent tester (model).
- Showed as: an account with a debt of 0 was closed although the debt had since been raised to 500.
- Cause: the commit expected only the version of the vertex.
- Fix: [the rule for all reads](../cypher-read-validation.md), and the condition `if_edges_unchanged` on the lists that the statement has read. The condition needs feature level 2.
- Test: `LostUpdateTest.detachDeleteConflictsWithAChangeOfAnEdgeThatItHasRead`, `RandomUpdateTest`.
- Cost: the leader reads those lists, and more than 32,768 edges in them are refused.
