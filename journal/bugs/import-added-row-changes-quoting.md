# An added row changed the quoting of a whole file

- Found by: independent data tools tester (model).
- Shown by: appending a row with `\"` doubled the 100 earlier edges that had `\\`.
- Cause: the first file was valid in both dialects, with different values, and the import guessed.
- Fix: `BackslashCheck` refuses a file whose backslash pairs are ambiguous, or that mixes both dialects, until `--quoting` is given.
- Test: `ColumnTypeImportTest.backslashPairThatAnAddedRowWouldReinterpretIsRefused`.
- Cost: one more pass over a CSV file without `--quoting`.
