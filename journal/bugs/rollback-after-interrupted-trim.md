# Release 0.4.0 refused a directory with an interrupted trim

- Found by: independent archive tester (model).
- Showed as: A lone replica that was killed during a trim, before `admin finalize`, did not start with 0.4.0: `corrupt file`.
- Cause: The crash left two overlapping segments, which only the new recovery accepts.
- Fix: Below feature level 2, the copy is stored as quarantined, and renamed after the original is deleted. The backfill of either release restores it after a crash.
- Test: `SegmentLogTest.crashInATrimWithoutOverlapLeavesConsecutiveSegmentsAndTheRetainedEntries`.
- Cost: Until `admin finalize`, one more directory sync per trim. A read of the deleted segment waits for the rename.
