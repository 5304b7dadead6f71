# Keyless rows were doubled after another spelling, or when the sample missed keys of 0.1.0

- Found by: earlier work on the importer (model), as a documented limit.
- Shown by: a file that a spreadsheet saved again (`12.5` for `12.50`) created every edge a second time.
- Cause: the key hashes the text of a row, and positional keys were sought only for a sample.
- Fix: `StoredEdgeMatcher` reads the edges of every source in the time range of the files. A row whose key is not stored reuses a derived key of an edge with equal values that no other row has; if its text differs, [only with `--equal-values merge`](import-merges-different-rows.md). Hashing values instead of text would have changed every stored key. Rows with an ignored column or a sub-millisecond time are not matched, because equal values do not prove equal rows.
- Test: `StoredDataImportIT.rowsInAnotherSpellingKeepTheirEdges`, `positionalKeyOutsideTheSampleIsReused` and `rowsThatDifferOnlyInWhatIsNotStoredStaySeparate`.
- Cost: two or three more passes over a keyless file, and one read per distinct source. One run on a busy machine with 3 nodes and 1M rows among 200,000 vertices took 34.8 s, against 9.4 s with `--key`.
