# The sample of stored types missed properties that 0.3.0 found

- Found by: independent tester of import and export (model).
- Shown by: a property that one vertex of 3,000 had, or only an old edge of the same endpoints, got a second type. Three tests of this had been deleted with the complete search.
- Cause: the sample had 256 vertices, or the four newest edges of each, without a filter.
- Fix: the reads filter for the properties that have no type yet. That is complete for vertices: with 5M vertices on one node, a new property took 8.5 s, against 2.8 s with `--type` (one run each). For edges it stays a sample, because [a complete search](import-types-only-sampled.md) costs one read per vertex.
- Test: `StoredDataImportIT.typeOfAPropertyThatFewVerticesHaveIsFound` and `typeOfAPropertyThatOnlyAnOldEdgeHasIsFound`.
