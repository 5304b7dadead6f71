# A valid last row was rejected as a totals row

- Found by: independent import tester (model), as a regression from 0.2.0.
- Shown by: a last row with the label `Total`, with `sum` in an `:IGNORE` column, or the edge `main,sum`.
- Cause: the check took every column that is no property for a key, and applied to edges.
- Fix: `TableLayout` lists its key columns, and only a vertex is rejected. An edge gets a warning; a totals row with an empty endpoint is rejected for that.
- Test: `EdgeImportTest.labelOrIgnoredFieldDoesNotMakeATotalsRow` and `lastEdgeMayHaveAnEndpointCalledSum`.
- Cost: a totals row that fills both endpoints becomes an edge, as in 0.2.0.
