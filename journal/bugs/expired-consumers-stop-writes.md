# Consumers with expired tokens never got their snapshots

- Found by: independent tester (model).
- Showed as: 300 consumers with a reset handler got no token for a minute. After a node had halted, most writes failed.
- Cause: the snapshot queue ran repeated and abandoned fetches, so each first fetch timed out. The consumer had no token yet, so its retry created another pin, and each pin made all replicas list the others.
- Fix: a queued fetch is neither repeated nor timed out, and is dropped with its subscription. Equal fetches share a read. A start sends its token even if its first fetch waits or fails, and releases a pin whose creation failed. Another pin of an existing view lists nothing on followers.
- Test: `ReconnectStormTest.newSnapshotsShareTheirReadsAndHaveOnePinEach`, `startWhoseFirstFetchFailsNamesItsPinForTheRetry`.
- Cost: a consumer that gives up after such a failure leaves its pin unreleased, as after any later failure.
