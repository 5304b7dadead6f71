# A late acknowledgement of an earlier bootstrap skipped the rows of the next

- Found by: independent tester of fixes (model).
- Showed as: An HTTP member began a second snapshot in one epoch. A duplicate of its first `snapshot_end` acknowledgement arrived, and a resume had 2 of 100 vertices.
- Cause: A regression of [this fix](acknowledgement-after-restarted-snapshot-dropped.md), which took any other pin for a later bootstrap.
- Fix: A token after the rows replaces a later one only if the snapshot of that one has expired.
- Test: `StreamPinTest.groupStoresTheTokenOfASnapshotThatRestartedOnAnOlderView`.
