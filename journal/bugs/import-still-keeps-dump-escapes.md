# Some text dumps still kept their escapes

- Found by: independent tester (model); the unescaped line feed by the developer (model).
- Shown by: dumps with `"Big" shop`, `O\'Neil`, or MySQL's `LINES TERMINATED BY '\r\n'` and a line break in a value were imported with escapes or cut values.
- Cause: the refusal of a stray quote advised only `--quoting none`. `\'` and a backslash before CR counted as proof that backslashes are text. An escaped CR LF ended its record, and so did a line feed, which MySQL does not escape in such a dump.
- Fix: the refusals name `--quoting escaped` first, both escapes are known, and an escaped CR LF is part of its value. `--quoting escaped` refuses rows that end with both LF and CR LF.
- Test: `ForeignSyntaxImportTest.refusalOfATextDumpNamesEscapedQuoting`, `escapedCrLfEndsNeitherARecordNorAChunk` and `textDumpWithTwoKindsOfLineEndIsRefused`.
- Cost: a file whose only backslashes precede `'` or CR needs `--quoting doubled`. A dump with mixed line ends must be converted.
