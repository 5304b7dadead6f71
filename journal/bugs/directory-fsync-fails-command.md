# A command failed after its work if a directory could not be synced

- Found by: reader of other projects' bug reports (model).
- Showed as: `export` into a directory without read permission exited with 1, and left a complete file.
- Cause: `PrivateFiles.syncPath` assumed that each directory can be opened and synced.
- Fix: It ignores `EACCES` and `EINVAL` for a directory. A node's log and snapshots do not use it.
- Test: `PrivateFilesTest`.
