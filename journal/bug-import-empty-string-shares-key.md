# Keyless JSON rows that differ only as "" and null share a key (open)

- Found by: independent tester (model).
- Shown by: two rows differed only in `note`, which was `""` in one and `null` in the other. After the file was imported again with the rows swapped, both edges had `note` "". With two commands, the row with `""` overwrote the other row's edge. The exit code was 0. Release 0.2.0 has the bug too.
- Cause: `DerivedKeys.createRowHasher` skips empty text, so the rows have one hash. The conflict check of `StoredEdgeMatcher` compares only decimals.
- Open: no fix was attempted. Hashing `""` would change the keys of stored edges. The conflict check cannot distinguish the edge of a row with `null` from an edge whose property was ignored by an import or removed by an application. `--key` avoids the bug.
- Test: `StoredDataImportIT.rowWithAnEmptyStringDoesNotOverwriteTheEdgeOfARowWithNull` and `reorderedRowsWithAnEmptyStringAndNullKeepTheirEdges`, both expected failures.
