# Different keyless rows of two commands became one edge (partly open)

- Found by: independent import tester (model), as a regression from 0.2.0.
- Shown by: rows that differed only in the microseconds of a `timestamp` property, or `.123456` and `.123000` in `--timestamp`, gave one edge.
- Cause: the match by stored values excluded only rows whose edge timestamp had nonzero digits below 1 ms.
- Fix: a row is not matched if any timestamp has such digits, zeros included, or if a double cannot hold one of its numbers.
- Test: `StoredDataImportIT.rowsThatDifferOnlyInTruncatedDigitsStaySeparate`.
- Cost: such rows create a second edge if their spelling changes, as in 0.2.0.
- Open: a row that loses nothing still matches an edge whose own import ignored a column or dropped digits, because the edge does not record that. A flag in the key could, but not for edges that are already stored. `--key` avoids it. Expected failures: `rowDiffersFromAStoredRowThatHadAnIgnoredColumn` and `rowDiffersFromAStoredRowThatHadMicroseconds`.
