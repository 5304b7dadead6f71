# A polling member kept its snapshot, and so erased data

- Found by: independent group tester (model).
- Showed as: 30 s after an erasure, with a lease and a retention of 3 s, the log and the snapshot still delivered the value.
- Cause: The token of each `end` line named the pin, and each poll with it renewed the pin.
- Fix: [Nothing renews a pin](../snapshot-pins.md). A group releases it when its position leaves the snapshot.
- Test: `SnapshotReleaseTest`, and `SnapshotPinChecker` in every simulation.
