# After a failed sync, a retired snapshot stayed until the next start

- Found by: independent tester (model).
- Showed as: 90 s after one `EIO` in a checkpoint, `recycled` still held a snapshot with an erased value.
- Cause: The recycler registered the file only after the sync of its rename, and forgot a spare file before it renamed it.
- Fix: A failed step unlinks the file. Stopping the node was rejected, because that sync may also fail for a replica that is being removed.
- Test: `ScriptedFailureTest.snapshotIsDeletedAfterAFailedSyncOfItsRetirement`.
