# A pause of all nodes, or retention after an outage, still expired snapshots

- Found by: independent history tester (model).
- Showed as: `TOKEN_EXPIRED` for 4 of 4 consumers. Nothing was skipped.
- Cause: [The first fix](outage-expires-snapshot-of-retrying-consumer.md) needed a new term, and retention ignored a pin past its expiry time.
- Fix: A gap between two checks also starts the wait. A snapshot pin holds the log until it is deleted.
- Test: `StreamPinTest.snapshotLastsForALeaseAfterAPauseWithinOneTerm` and `snapshotLastsForALeaseAfterAnOutageOfItsShard`.
