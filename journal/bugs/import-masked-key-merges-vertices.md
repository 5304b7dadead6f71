# Most masked keys were accepted

- Found by: independent tester of import and export (model).
- Shown by: keys such as `4000 12** **** 3456`, `XXX-XX-1234` and `j***@example.com` were imported, so different cards or people became one vertex.
- Cause: the pattern needed groups of at least four mask characters between digits.
- Fix: three asterisks or bullets mask any key. Four `X` mask a number, also across separators. They must be adjacent, or a few of 10 million random base-36 keys would match.
- Test: `IdentityImportTest.damagedKeyIsRefusedInEveryFormatUnlessItsColumnIsVerbatim` and `ordinaryKeyIsAccepted`.
