# An only replica opened with a damaged snapshot

- Found by: an independent tester (model), reading `AppliedState.load` against "with one replica, the node refuses to start".
- Shown by: the replica opened, and could acknowledge writes until a read, the preload or the scrub halted the node. Those writes were then in a directory that nothing can repair.
- Cause: a starting replica verifies its snapshot in the background. Release 0.3.0 did not verify a wholly cached one, so it had the bug after a restart but not after a reboot.
- Fix: with one replica, every start verifies the snapshot first.
- Test: `DamagedSnapshotAtStartTest.onlyReplicaHaltsBeforeItOpens`.
