# A restarted leader took a snapshot's lease from its own wall clock

- Found by: the simulator's check that each expiry was due, in 1 of 1,000 seeds.
- Showed as: `TOKEN_EXPIRED` within a second of the start of a bootstrap.
- Cause: The leader created the pin before it had inherited cluster time. A clock that is ahead would have held the retention floor instead.
- Fix: Until a peer has answered, or the node has stopped waiting for one, it creates and renews no pin.
- Test: `SnapshotClockTest`.
- Cost: A bootstrap in that interval gets `UNAVAILABLE` and retries.
