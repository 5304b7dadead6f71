# A merge dropped a JSON row that lacked an optional field

- Found by: independent tester (model).
- Shown by: a row with `amount` 20 and `refund_of` "t1" was imported, then a file with the same endpoints and only `amount` 20. With `--equal-values merge` the second row was dropped, with exit code 0. After an unrelated row with `refund_of` was appended to that file, the dropped row created an edge. No release had this bug.
- Cause: ffd8c450 omitted the stored properties without a column from the comparison. The columns of a JSON Lines file are the fields that occur in it, so a row's result depended on the other rows.
- Fix: ffd8c450 was reverted, and the comparison covers all stored properties again. An edge does not record whether an application or an earlier import wrote a property.
- Test: `StoredDataImportIT.sparseJsonRowDiffersFromAnEdgeThatHasMoreProperties`.
- Cost: [the bug that ffd8c450 fixed](import-repeat-doubles-annotated-edge.md) needed another fix.
