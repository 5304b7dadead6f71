# Different keyless rows of two commands became one edge

- Found by: independent import tester (model), as a regression from 0.2.0.
- Shown by: rows that differed only in the microseconds of a `timestamp` property, or `.123456` and `.123000` in `--timestamp`, gave one edge.
- Cause: the match by stored values excluded only rows whose edge timestamp had nonzero digits below 1 ms.
- Fix: a row is not matched if any timestamp has such digits, zeros included, or if a double cannot hold one of its numbers.
- Test: `StoredDataImportIT.rowsThatDifferOnlyInTruncatedDigitsStaySeparate`.
- Cost: such rows create a second edge if their spelling changes, as in 0.2.0.
- Second cause: a row that loses nothing matched an edge whose own import had ignored a column or dropped digits. The edge does not record that, and a flag in the key would miss the edges that are already stored.
- Second fix: only a row with the same text hash reuses a key silently. A match by values alone refuses the import before it writes, until `--equal-values merge` or `separate` decides. Removing that match would have [doubled respelled rows](import-stored-rows-doubled.md) again. It costs one more pass over the file if some stored edge of its sources belongs to no row.
- Test: `rowDiffersFromAStoredRowThatHadAnIgnoredColumn` and `rowDiffersFromAStoredRowThatHadMicroseconds`.
