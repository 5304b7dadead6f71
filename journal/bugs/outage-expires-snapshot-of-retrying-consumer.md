# An outage expired the snapshots of consumers that kept retrying

- Found by: independent stream tester (model).
- Showed as: 8 of 8 consumers got `TOKEN_EXPIRED` after 70 s without a majority. Nothing was skipped.
- Cause: No renewal succeeds without a leader, and the next leader deleted the pins before one arrived.
- Fix: A new leader waits one lease, up to `stream.snapshot.time.max`.
- Test: `StreamPinTest.snapshotLastsForALeaseAfterAnOutageOfItsShard`.
- Cost: An abandoned snapshot stays up to one lease longer after each election.
