# A scrub that raced a checkpoint was reported as an internal error

- Found by: independent history tester (model). `status` asked to report a defect; no data was affected.
- Cause: A checkpoint deleted the snapshot between the scrub's `exists` and `open`. Only `CorruptFileException` was ignored for a superseded snapshot.
- Fix: I/O errors are ignored for it too. The scrub of segments already did so.
- Test: `SupersededSnapshotTest`.
