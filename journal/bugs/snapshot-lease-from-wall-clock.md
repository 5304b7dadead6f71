# A restarted leader took a snapshot's lease from its own wall clock

- Found by: the simulator's check that each expiry was due, in 1 of 1,000 seeds.
- Showed as: `TOKEN_EXPIRED` within a second of the start of a bootstrap.
- Cause: The leader created the pin before it had inherited cluster time. A clock that is ahead would have held the retention floor instead.
- Fix: A leader [admits no work without cluster time](changes-without-time-expire.md).
- Test: `SnapshotClockTest`.
- Cost: A bootstrap in that interval waits.
