# Relayed snapshots of large rows used the link of Raft messages

- Found by: a lead from reading the code (model).
- Showed as: 300 subscribers read four rows of 1.1 MB through a node without a replica. In one of two runs on a loaded machine, 140 ended with `UNAVAILABLE`.
- Cause: The [guard for large changes](relayed-subscribers-overflow-peer-links.md) was missing in `SnapshotFetch`.
- Fix: Both fetches answer through `FetchReply.sendTo`. All 300 finished in both runs.
- Test: `RelayedStreamTest.subscribersOfALargeRowWaitForTheBulkLink`.
- Cost: A relayed batch of rows above 64 KiB takes a second round trip, and is read twice. The runs took 21 and 24 s instead of 17 and 22 s.
