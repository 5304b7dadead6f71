# Rows whose key was a no-break space became one vertex

- Found by: independent tester (model), with the command line.
- Showed as: An import accepted the key U+00A0, which an empty HTML cell holds, although it refuses a plain space.
- Cause: `String.strip` does not count a no-break space as whitespace.
- Fix: `IdentityCheck` trims all Unicode whitespace before it compares a key with the markers of a missing value.
- Test: `IdentityImportTest.damagedKeyIsRefusedInEveryFormatUnlessItsColumnIsVerbatim`.
