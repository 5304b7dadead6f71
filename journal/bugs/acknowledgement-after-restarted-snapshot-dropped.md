# The first acknowledgement after a restarted snapshot was ignored

- Found by: independent consumer tester (model).
- Showed as: A group restarted on an older view and first acknowledged after `SNAPSHOT_END`. The next member read the snapshot again.
- Cause: Only a token inside a snapshot counted as another bootstrap.
- Fix: A token after the rows also names its pin, which is now compared.
- Test: `StreamPinTest.groupStoresTheTokenOfASnapshotThatRestartedOnAnOlderView`.
