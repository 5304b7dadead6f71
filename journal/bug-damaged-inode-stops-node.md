# A damaged inode kept the node from starting

- Found by: independent storage tester (model).
- Cause: Recovery renamed the damaged file, which fails like any other lookup of it.
- Fix: `DamagedDirectories` renames the shard's or the WAL's directory and moves the intact files back. Files in the root of the data directory cannot be left behind in that way.
- Test: `DamagedInodeTest`. `DamagedRootInodeTest` has the expected failures for such a file and for a directory.
