# A repeated import doubles a merged edge that has an added property (open)

- Found by: independent import tester (model).
- Shown by: `a,b,12.50` was imported, then `a,b,12.5` with `--equal-values merge`. After an application had added a property to the edge, the same command created a second edge. The key that `separate` allocates for a JSON decimal has the same defect, and a changed timestamp or value has the same effect.
- Cause: such an edge does not have its row's key, so each import finds it by a hash of its values. That hash covers all stored properties.
- Failed fix: ffd8c450 hashed only the properties that are columns of a file with the edge's label. An added property cannot be distinguished from a column of an earlier file, so distinct rows compared equal, and `merge` dropped one of them ([NULL column](bug-import-null-column-merges-rows.md), [sparse row](bug-import-merge-drops-sparse-row.md)). We had expected only an additional refusal. A lost row is worse than a duplicate edge, so the fix was reverted.
- Open: the stored data equals that of an edge from a different row, so no comparison of values can decide. A merge would have to store the second row's hash with the edge. `--key` avoids the bug.
- Test: `StoredDataImportIT.mergedRowKeepsAnEdgeThatHasAnAddedProperty`, `separatedDecimalKeepsAnEdgeThatHasAnAddedProperty` and `mergedRowKeepsAnEdgeThatHasAChangedValue`, all expected failures.
