# Without inodes, puts timed out and no metric showed a full disk

- Found by: independent tester of fixes (model).
- Showed as: `OUTCOME_UNKNOWN` instead of `STORAGE_FULL`, with two of three disks out of inodes. `safe-to-stop` counted such a node as healthy.
- Cause: `DiskSpace` knew only free bytes and a stalled WAL, but the creation of a segment fails first.
- Fix: A disk also counts as completely full for 2 s after a failed allocation.
- Test: `LocalFileSystemTest.lackOfInodesOrQuotaIsAFullDiskAlthoughBytesAreFree` covers the detection. Only the tester's run on real nodes covers the refusals.
