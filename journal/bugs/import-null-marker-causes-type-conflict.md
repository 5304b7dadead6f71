# A null marker caused a false type conflict in an import

- Found by: independent tester (model).
- Shown by: `merchant.code` was stored as an integer. A Neptune file with `code:String` for 60,000 accounts and `\N` for one merchant was refused with a type conflict.
- Cause: `ColumnLabels` counted a null marker as a value. Since d040c7cc it reads every row, so one such row anywhere in the file was enough.
- Fix: `ColumnLabels` skips `\N` and the markers of `--null`, as the conversion does.
- Test: `StoredDataImportIT.nullMarkerCausesNoTypeConflict`.
- Related: [the word `NULL` and empty columns](import-empty-column-causes-type-conflict.md).
