# Placeholders became data

- Found by: dry runs of an independent tester (model).
- Shown by: `NULL` endpoints shared one vertex; a totals row and a repeated header with a byte order mark became vertices; `192.168.100.200` became an integer with `--decimal-separator ,`.
- Cause: each is valid input in some file, and the import guessed or only warned.
- Fix: such rows are rejected and such a column is refused, with the cause and a way to keep them.
- Test: `ColumnTypeImportTest.nullKeyConcatenatedHeaderAndTotalsRowAreRejected` and `ipAddressesAreNotReadAsGroupedNumbers`.
- Cost: a real key `Total` in the last row must be moved.
