# With one replica, a crash during a move kept the node from starting

- Found by: two independent testers (models), as a regression of the fix for lost history.
- Cause: A crash between the rename of a copied snapshot and the reset of the segments looked like lost history. Moves install snapshots also with one replica.
- Fix: The file `installing` marks that interval. The cluster map was rejected as evidence, because a stored one can be stale. A directory without `wal.end` is from an
  earlier release, whose crashes could leave such a gap or a half-deleted segment, so its first start only reports the gap.
- Test: `RepairProgressTest`, `NodeStorageTest`.
