# A named Neo4j id column disabled the key checks

- Found by: a tester who compared the bug reports of other projects (model).
- Shown by: with the header `id:ID`, a totals row became the vertex `Total`.
- Cause: the checks skipped each key column that was also a property.
- Fix: they cover all identity columns of the layout.
- Test: `IdentityImportTest.totalsRowOfANamedIdColumnIsRejected`.
