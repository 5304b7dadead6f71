# A missing-value marker became a shared vertex

- Found by: a tester who compared the bug reports of other projects (model).
- Shown by: `NA` in an endpoint column gave all such accounts the vertex `device:NA`, with exit code 0.
- Cause: only `NULL`, `null` and `\N` were known, only in CSV, and only after `--prefix-id-spaces` had changed the key.
- Fix: `IdentityCheck` refuses the markers of common tools in every key and label column before anything is written. `--null` rejects their rows, and `--verbatim` accepts them.
- Test: `IdentityImportTest.damagedKeyIsRefusedInEveryFormatUnlessItsColumnIsVerbatim`, `nullIsRejectedInAPrefixedIdAndInALabel`.
