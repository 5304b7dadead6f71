# A header with a line break was refused

- Found by: independent tester (model).
- Shown by: a quoted header cell of two lines gave "found no header".
- Cause: the search parsed single lines.
- Fix: it parses the record that starts at each line.
- Test: `ForeignSyntaxImportTest.headerFieldMayHaveALineBreak`.
- Cost: none.
