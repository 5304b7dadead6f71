# An unchanged JSON Lines file doubled its edges

- Found by: independent upgrade tester (model), as a regression from 0.2.0.
- Shown by: a keyless row with `12.50` in a string column got a second edge after an upgrade, or after a change of `--type` or `--ignore`.
- Cause: to [separate `1.1` from `1.10`](import-jsonl-decimals-share-key.md), the row hash had been made to depend on the column's type.
- Fix: that is undone, so keys are derived as in 0.2.0. It had traded a rare merge for a doubling of about one in ten amounts.
- Test: `StoredDataImportIT.keyOfAJsonDecimalDoesNotDependOnTheOptions`.
