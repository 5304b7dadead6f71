# A test damaged the snapshot of the empty shard

- Found by: CI.
- Showed as: `BadDiskIT.flippedBitInAMappedSnapshotReachesNoAnswer` failed once with "Negative seek offset": the snapshot lacked the value to damage.
- Cause: The test, not the product. It wrote the value, and waited until the node's counter of checkpoints had risen. A new cluster logs its feature level with a checkpoint of
  each empty group, and on a slow machine those end after the write. With `checkpoint.rate=200B` the test failed in the same way, on a snapshot of 195 bytes at index 2.
  A slow checkpoint could also let the test's writes start another one, which replaces the damaged file before anything reads it.
- Fix: `RepairFixture.installCheckpoint` requests a checkpoint, and waits for the `snapshot_index` of every replica. The tests that damage one particular snapshot write too little to start another.
  Five other tests waited on the same counter, and now wait for the index. No assertion has changed.
- Test: The same.
