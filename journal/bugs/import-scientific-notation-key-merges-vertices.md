# Keys that a spreadsheet had rounded merged vertices

- Found by: a tester who compared the bug reports of other projects (model).
- Shown by: different cards that read `4.00012E+15` became one vertex, with exit code 0.
- Cause: only `12.0` was known, only in the first row, and it caused only a warning.
- Fix: `IdentityCheck` refuses reformatted, rounded and masked numbers in any row, until `--verbatim` accepts them.
- Test: `IdentityImportTest.damagedKeyIsRefusedInEveryFormatUnlessItsColumnIsVerbatim`, `longKeysThatAllEndWithZeroAreRefused`.
