# The string "1.1" overwrote the edge of the JSON decimal 1.10

- Found by: independent import tester (model).
- Shown by: a keyless row with `1.10` in a string column was imported, then one with `"1.1"`. The second command replaced the stored value with exit code 0. A CSV row did the same.
- Cause: both rows hash the text `1.1`. The [earlier fix](import-jsonl-decimals-share-key.md) compared spellings only if the new row had a JSON decimal, although the normalized text may be that of the stored row. It also skipped `string[]` columns.
- Fix: the decimal strings of every row are compared, also in a list of one string. The keys are unchanged.
- Test: `StoredDataImportIT.decimalTextDoesNotOverwriteTheEdgeOfAJsonDecimal` and `jsonDecimalInAStringArrayColumnIsNotOverwritten`.
- Cost: one pattern match per property of a keyless row, and one temporary index entry per decimal string.
