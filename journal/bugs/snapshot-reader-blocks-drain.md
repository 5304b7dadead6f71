# A reader of a snapshot blocked `admin drain`

- Found by: independent membership tester (model).
- Showed as: The third of three drains did not end while a consumer kept resuming its snapshot.
- Cause: [An earlier fix](snapshot-token-after-moves.md) made the move of the last replica with the view wait for its readers.
- Fix: The new replica [copies the pinned file](../snapshot-pins.md), and the move waits only for that.
- Test: `SnapshotFileTest.allReplicasMoveWhileASnapshotIsRead`.
