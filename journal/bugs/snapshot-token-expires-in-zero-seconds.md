# A group in a snapshot showed 0 s until expiry

- Found by: independent reviewer (model).
- Showed as: Once its lag exceeded `log.retention.time`, a group with a valid snapshot token had `expires_in_ms` 0. This needs a retention below `stream.snapshot.time.max`.
- Cause: The [fix of the lag during a snapshot](group-metrics-wrong-during-snapshot.md) ignored that the pin holds the log.
- Fix: A valid snapshot token reports at least `stream.snapshot.lease`. The value still ignores `stream.snapshot.time.max`.
- Test: `GroupLagTest.snapshotTokenHasALeaseLeftOnceItsLagExceedsTheRetentionTime`.
