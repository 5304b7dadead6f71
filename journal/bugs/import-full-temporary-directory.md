# A full temporary directory caused an `InternalError`

- Found by: independent data tools tester (model).
- Shown by: an import of 300,000 edges with 3 MB free.
- Cause: the mapped file was sparse, so the shortage arrived as SIGBUS.
- Fix: the file is written before it is mapped, and the error names the directory.
- Test: `TemporaryFilesTest`.
- Cost: each index is written once more.
