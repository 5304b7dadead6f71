# The escapes of a text dump were imported as text

- Found by: independent tester (model).
- Shown by: the key `CORP\\mlind` of a PostgreSQL dump missed the stored vertex.
- Cause: only `\N` was decoded, and only quoted fields were checked.
- Fix: `--quoting escaped` decodes the format. Without it, a file is refused if it has an escape and no backslash that a dump cannot have.
- Test: `ForeignSyntaxImportTest.textDumpIsRefusedUntilItsEscapesAreDecoded`.
- Cost: a file whose only backslashes look like escapes, as in `C:\temp`, needs `--quoting doubled`.
