# An endpoint resolved to a vertex of another id space

- Found by: independent tester (model).
- Shown by: `:END_ID(Merchant)` with the id of a missing merchant linked the customer with that id.
- Cause: the lookup among stored vertices dropped the id space, and `--vertex-label` did too.
- Fix: a stored vertex is only in the id space that equals its label. `--vertex-label` never selects a vertex that a file has in another space.
- Test: `StoredDataImportIT.endpointWithAnIdSpaceIsAStoredVertexWithThatLabel`, `ForeignSyntaxImportTest`.
- Cost: an edge file whose id spaces are not labels needs its vertex files or `--prefix-id-spaces`.
