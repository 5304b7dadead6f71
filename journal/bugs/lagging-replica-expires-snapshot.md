# A lagging replica expired the token of a new snapshot

- Found by: the simulator's check that each expiry was due, in 10 of 1,000 seeds.
- Showed as: `TOKEN_EXPIRED` for a bootstrap that had just begun, with a lease of one minute.
- Cause: A new pin may share an earlier snapshot, so it is logged after the index in its token. A replica without that snapshot
  took a pin that it had not applied yet for an expired one.
- Fix: It reports the expiry only if the pin is still absent after a read index. Otherwise another replica serves the fetch.
- Test: `SharedSnapshotTest`.
- Cost: One round trip before the error, and `UNAVAILABLE` instead of it while the shard has no leader.
