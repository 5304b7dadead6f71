# An import omitted a column with only NULL from the comparison with stored edges

- Found by: independent tester (model).
- Shown by: `a,b,2026-03-01,20,invoice-17` was imported, then a file with the same header and `a,b,2026-03-01,20,NULL`. The second import was refused as equal to a stored edge. With `--equal-values merge` it dropped the row, with exit code 0. No release had this bug.
- Cause: ffd8c450 compared only the properties in `TableSource.getPropertyTypes()`. A column without a value has no type, so it was absent there.
- Fix: ffd8c450 was reverted, and the comparison covers all stored properties again. Using the header's names would not have fixed [sparse JSON rows](import-merge-drops-sparse-row.md).
- Test: `StoredDataImportIT.rowOfAFileWithANullColumnDiffersFromAnEdgeThatHasTheProperty`.
- Cost: [the bug that ffd8c450 fixed](import-repeat-doubles-annotated-edge.md) needed another fix.
