# A repeated import doubled an edge whose timestamp had changed

- Found by: independent import tester (model).
- Shown by: a JSON row with `note` null was imported, then a file with `""` and null. After an application had changed the timestamps, the second command created a third edge. A reordered file gave both edges `""`. The exit code was 0.
- Cause: rows that share a hash, [`""` and null](import-empty-string-shares-key.md) or two spellings of a decimal, may hold each other's keys without `--equal-values`. The import then read only the time range of its files, and did not see their edges.
- Fix: `StoredEdgeMatcher.needsAllTimestamps` also holds whenever a conflict is possible: a JSON Lines file has a string property, or a row stores a decimal as a string. Testing only for a row with `""` would miss a null row whose edge has an allocated key.
- Rejected: always reading all timestamps. Each daily CSV import would read the whole history of its sources.
- Test: `StoredDataImportIT.rowsWithOneHashKeepEdgesWhoseTimestampsHaveChanged` and `csvDecimalDoesNotOverwriteAnEdgeWhoseTimestampHasChanged`.
- Cost: such a keyless import reads and indexes every edge that its sources have with its label. This was not measured.
