# A lack of inodes stopped the node

- Found by: developer (model), on a tmpfs whose inodes another program used up.
- Showed as: The node exited at its next segment, with `No space left on device`.
- Cause: A failure counted as a full disk only with less than 16 MiB free.
- Fix: `ENOSPC` and `EDQUOT` always count, so the node waits as on any full disk.
- Test: `LocalFileSystemTest.lackOfInodesOrQuotaIsAFullDiskAlthoughBytesAreFree`.
- Cost: Once its WAL stalls, that node makes its shards refuse puts, like [any full follower](full-follower-refuses-puts.md).
