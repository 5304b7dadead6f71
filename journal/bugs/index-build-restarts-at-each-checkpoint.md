# An index build restarted at each checkpoint of its source

- Found by: independent tester (model), by reading; reproduced in the simulator.
- Showed as: a shard that wrote checkpoints more often than its snapshot could be copied never got an index.
- Cause: a replica served pages only of its latest snapshot.
- Fix: `CopiedSnapshots` keeps the snapshot mapped during the copy. Its first version also kept the file, and so erased values, beyond the retention. A copy now ends when retention passes its snapshot.
- Test: `IndexTransferTest.copyOfASnapshotOutlastsTheCheckpointsOfItsShard`, `slowCopyKeepsNoSupersededSnapshotBeyondTheRetention`.
- Cost: the space of one superseded snapshot per running copy, for up to 30 s after its latest page.
