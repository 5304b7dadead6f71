# Keyless JSON rows that differ only as "" and null overwrote each other's edges

- Found by: independent tester (model).
- Shown by: two rows differed only in `note`, which was `""` in one and `null` in the other. After the file was imported again with the rows swapped, both edges had `note` "". With two commands, the row with `""` overwrote the other row's edge. The exit code was 0. Release 0.2.0 has the bug too.
- Cause: `DerivedKeys.createRowHasher` skips empty text, so the rows have one hash. The conflict check of `StoredEdgeMatcher` compared only decimals.
- Fix: the keys are unchanged, because hashing `""` would have doubled stored edges. Among the stored edges with its hash, a row takes first one with the same empty and absent properties, then one where an application has set them, and last one where `""` and no value are exchanged. It creates an edge only if none is left.
- Failed fix: 4e3779ab treated an exchange like [a conflict of decimals](import-jsonl-decimals-share-key.md), to keep the rows of two commands apart. A repeated file was then refused after `--type COLUMN:string` or `--null ''` was added, and `--equal-values separate` added an edge each time an application had removed `""`. That part was reverted. It also set a bit for each absent property, so the tester measured 198 MiB of temporary files instead of 6 MiB for a sparse file with 2,000 fields. Only present properties set bits now. `EmptyStringsTest` allows 640 KB for 10,000 sparse rows, which took 16 MiB with those bits.
- Open: rows of two commands that differ only as `""` and null become one edge, as in release 0.2.0. The edge of a null row has the key and the values of an edge whose `""` was ignored or removed, so no comparison decides. `--key` or a single command avoids it.
- Rejected: comparing every property. An application that adds `comment: ""` would have made each repeated import of a CSV file fail. Only the string columns of the command's JSON Lines files are compared, so a file in which no row has the field still matches an edge with `""`, and does not change it.
- Limit: once an application has given that property another value, the edge fits both rows. A row prefers the one with its own key, which in a reordered file may be the other row's edge.
- Test: `StoredDataImportIT.reorderedRowsWithAnEmptyStringAndNullKeepTheirEdges` and `rowsWithAnEmptyStringAndNullKeepTheirChangedEdges`. For the failed fix, `repeatedImportMayChangeTheConversionOfEmptyStrings`, `separateDoesNotDoubleAnEdgeWhoseEmptyStringWasRemoved` and `rowKeepsAnAllocatedKeyWhoseEmptyStringWasRemoved`. `rowWithAnEmptyStringDoesNotOverwriteTheEdgeOfARowWithNull` and `rowWithNullIsAmbiguousBesideAStoredEmptyString` are the expected failures.
- Cost: the temporary indexes have about two more entries per keyless row, and the import [reads all timestamps](import-repeat-doubles-retimed-edge.md).
