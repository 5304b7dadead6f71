# The JSON numbers 1.1 and 1.10 in a string column have one derived key

- Found by: review of the import fixes (model).
- Shown by: the row of a second command overwrote the edge of the first.
- Cause: the string kept its spelling, but the key hashed the normalized number.
- Attempt: a string column hashed the text. That [doubled edges](import-jsonl-decimal-doubles-edges.md), and was undone. Comparing the stored value does not decide either: 0.2.0 stored `1.10` as the string `1.1`, which cannot be told from a real `1.1`.
- Fix: the keys stay as they are. If the edge with a row's key spells such a decimal differently, the row takes another stored edge that has its hash and values. If there is none, the import is refused until `--equal-values` decides. `separate` gives the row an unused occurrence number, as does a conflict with an edge that another row of the import has taken.
- Test: `StoredDataImportIT.jsonDecimalsOfAStringColumnHaveDistinctKeys`, `addedJsonDecimalDoesNotOverwriteTheEdgeOfALaterRow` and `mergeReplacesTheSpellingOfAJsonDecimal`. The first had expected a second edge without the option, which would double the rows of 0.2.0.
- Cost: a file whose decimals 0.1.0 or 0.2.0 rewrote in a string column needs `--equal-values merge` once.
