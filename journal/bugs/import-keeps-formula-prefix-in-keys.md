# A spreadsheet's text prefix became part of a key

- Found by: independent tester (model).
- Shown by: `'+4930123456` from `cypher --format csv` created a second vertex. Padded keys, `:A:B` labels, the rulers of SQL clients, `4.00012E+15` as an integer, and times in too small a unit were accepted too.
- Cause: no check knew these forms.
- Fix: keys and string columns with such a form refuse the file, and such rows and values are rejected. Removing the apostrophe would guess, because it may be data.
- Test: `ForeignSyntaxImportTest`.
- Cost: real values of these forms need `--verbatim`, `--type` or `--allow-small-timestamps`.
