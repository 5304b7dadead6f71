# A damaged header of a later gzip member ended the file silently

- Found by: independent data tools tester (model).
- Shown by: 1,000 of 10,000 rows were imported, with exit code 0.
- Cause: `GZIPInputStream` takes any invalid header after a member for the end.
- Fix: Commons Compress decodes the file, and refuses such input.
- Test: `EdgeImportTest.damagedHeaderOfALaterGzipMemberIsRefused`.
- Cost: a dependency.
