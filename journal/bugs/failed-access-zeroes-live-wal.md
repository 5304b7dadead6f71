# One EIO made a node zero its live WAL file

- Found by: core tester (model).
- Cause: `Files.exists` returns false on any error.
- Fix: Only a missing file counts as absent.
- Test: `LocalFileSystemTest`.
