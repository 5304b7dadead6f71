# A resumed import lost a keyless row

- Found by: independent import tester (model).
- Shown by: JSON rows with `note` null and `""` were imported, and an application replaced `""`. An import of `""`, `""` and null was killed after its first row and resumed. It exited with 0 and left two edges.
- Cause: the first row took the changed edge, which had the second row's key, and wrote `""` to it. The resumed run therefore left that edge to the second row. It allocated a key for the first row, which it then skipped.
- Fix: `StoredEdgeMatcher` assigns overwritten edges in two passes. Every row takes the edge with its own key before any row takes another, so a write no longer changes the owner of an edge.
- Second case: a row that takes an edge in which `""` and no value are exchanged can make it equal to a later row, because a write removes no property. An import with such a match saves no row count, so it resumes at its first row.
- Test: `StoredDataImportIT.resumedImportKeepsTheKeysOfTheInterruptedRun` and `resumedImportKeepsARowWhoseEdgeNowEqualsALaterRow`.
- Cost: one more pass over the files if such an edge exists. In the second case a resumed import sends all rows again.
