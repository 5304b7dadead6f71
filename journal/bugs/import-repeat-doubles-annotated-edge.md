# A repeated import doubled a merged edge that had an added property

- Found by: independent import tester (model).
- Shown by: `a,b,12.50` was imported, then `a,b,12.5` with `--equal-values merge`. After an application had added a property to the edge, the same command created a second edge. The key that `separate` allocates for a JSON decimal had the same defect, and a changed timestamp or value had the same effect.
- Cause: such an edge does not have its row's key, so each import finds it by a hash of its values. That hash covers all stored properties.
- Failed fix: ffd8c450 hashed only the properties that are columns of a file with the edge's label. An added property cannot be distinguished from a column of an earlier file, so distinct rows compared equal, and `merge` dropped one of them ([NULL column](import-null-column-merges-rows.md), [sparse row](import-merge-drops-sparse-row.md)). We had expected only an additional refusal. A lost row is worse than a duplicate edge, so the fix was reverted.
- Fix for `separate`: the allocated key keeps the row's hash, so a row takes a stored edge with its hash unless they conflict in what the hash omits. Other values are not compared, just as for an edge with the row's own key.
- Fix for `merge`: the input is ambiguous, so it is refused. A row that would create an edge stops the import before it writes, if its endpoints have an imported edge that no row has. `--create-unmatched` declares such rows new. Any value or the timestamp may have changed, so a narrower condition would miss cases.
- Why no comparison decides: the edge `{amount: 12.5, flagged: true}` results both from the row `12.50` and an application's write, and from the different row `12.50,true`. Only the keys differ, and a key is a hash of text that the import no longer has, with any spelling and any ignored columns. Storing the merged row's hash would add a property to queries, streams and exports. Changing the key would break the first file's repeated import and the ids that applications hold.
- Remaining limit: without `merge`, a respelled row whose edge has changed creates a second edge. By the same argument it cannot be told from a new row, and a refusal would stop every file that adds an edge between known endpoints. `--key` avoids it.
- Test: `StoredDataImportIT.separatedDecimalKeepsAnEdgeThatHasAnAddedProperty`, `mergedRowKeepsAnEdgeThatHasAnAddedProperty` and `mergedRowKeepsAnEdgeThatHasAChangedValue`. The last two had expected exit code 0, and now expect the refusal and the same edges. `respelledRowDoesNotDoubleAChangedEdge` is the expected failure for the limit.
- Cost: `merge` also needs `--create-unmatched` if a file adds an edge between endpoints that have one from another file; the tests of the two reverted regressions now pass it. With `--equal-values` the import reads the edges of its sources at all timestamps, and `merge` may read the files once more.
