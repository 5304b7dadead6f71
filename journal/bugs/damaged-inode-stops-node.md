# A damaged inode kept the node from starting

- Found by: independent storage tester (model).
- Cause: Recovery renamed the damaged file, which fails like any other lookup of it.
- Fix: `DamagedDirectories` renames the shard's or the WAL's directory and moves the intact files back. Files in the root of the data directory cannot be left behind in that way.
- Test: `DamagedInodeTest`. `DamagedRootInodeTest` has the expected failures for such a file and for a directory.

## A damaged directory, or a file in the root

The node still stops. Such a name can be neither deleted nor reused until its parent is replaced, and the data directory is often a mount point.

| Option | Problem |
|---|---|
| Treat the path as missing | The node must write it again. Without `generations` it cannot detect a peer's restored disk, and without `lock` a second process |
| Continue under other names | After `fsck`, or after an error that was transient, two versions of the node's votes and log exist, and an earlier release would open the stale one |
| **Stop** | Chosen. It loses nothing, and the other replicas go on |

On ext4 with one flipped bit, the message was only `error: .../data/shards: Bad message`. It now adds that the file system is damaged and
needs `fsck` or a new disk: `LocalFileSystemTest.damagedInodeIsReportedWithItsPathAndTheRemedy`.
