# The JSON numbers 1.1 and 1.10 in a string column have one derived key (open)

- Found by: review of the import fixes (model).
- Shown by: the row of a second command overwrote the edge of the first.
- Cause: the string kept its spelling, but the key hashed the normalized number.
- Attempt: a string column hashed the text. That [doubled edges](bug-import-jsonl-decimal-doubles-edges.md), and was undone. Comparing the stored value does not decide either: 0.2.0 stored `1.10` as the string `1.1`, which cannot be told from a real `1.1`.
- Test: `StoredDataImportIT.jsonDecimalsOfAStringColumnHaveDistinctKeys`, expected to fail.
