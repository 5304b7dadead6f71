# A timestamp_ms column became a hidden property

- Found by: independent tester (model).
- Shown by: edges were dated 1970, so a daily limit missed them.
- Cause: time was considered only with `--timestamp`.
- Fix: `BuiltInFieldCheck` refuses an unmapped `timestamp_ms` or `key` column, and warns of other columns that look like a time.
- Test: `ForeignSyntaxImportTest.columnThatLooksLikeTheKeyOrTimestampIsReported`.
- Cost: keeping such a property needs `--type`.
