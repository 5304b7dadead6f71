# Keyless JSON rows that differ only as "" and null overwrote each other's edges

- Found by: independent tester (model).
- Shown by: two rows differed only in `note`, which was `""` in one and `null` in the other. After the file was imported again with the rows swapped, both edges had `note` "". With two commands, the row with `""` overwrote the other row's edge. The exit code was 0. Release 0.2.0 has the bug too.
- Cause: `DerivedKeys.createRowHasher` skips empty text, so the rows have one hash. The conflict check of `StoredEdgeMatcher` compared only decimals.
- Fix: the keys are unchanged, because hashing `""` would have doubled stored edges. `EmptyStrings` reports a conflict if a property is empty on one side and absent on the other. The row then takes another stored edge with its hash and no conflict, whatever else has changed in that edge. Otherwise it is handled like [a conflict of decimals](bug-import-jsonl-decimals-share-key.md). The refusal is needed because the edge of a row with `null` equals one whose property an import ignored or an application removed.
- Rejected: comparing every property. An application that adds `comment: ""` would have made each repeated import of a CSV file fail. Only the string columns of the command's JSON Lines files are compared, so a file in which no row has the field still matches an edge with `""`, and does not change it.
- Limit: once an application has given that property another value, the edge fits both rows. A row takes such an edge last, and prefers the one with its own key. In a reordered file that may be the other row's edge, and the other row is then refused as ambiguous.
- Test: `StoredDataImportIT.rowWithAnEmptyStringDoesNotOverwriteTheEdgeOfARowWithNull`, `reorderedRowsWithAnEmptyStringAndNullKeepTheirEdges`, `rowWithNullIsAmbiguousBesideAStoredEmptyString` and `rowsWithAnEmptyStringAndNullKeepTheirChangedEdges`.
- Cost: a JSON Lines file with `""` needs `--equal-values merge` if an earlier import ignored that column, or an application exchanged `""` and no value. The temporary indexes have about two more entries per keyless row. Repeating an import of 300,000 rows took 42.3, 22.6 and 16.5 s before the fix and 27.7, 21.7 and 17.3 s after it, in alternating runs on an overloaded machine, so any difference is below the noise.
