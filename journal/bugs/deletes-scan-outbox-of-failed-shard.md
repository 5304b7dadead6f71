# Small deletes stalled a healthy shard while another was down

- Found by: independent history tester (model).
- Showed as: 2,000 deletes of vertices without edges got `OUTCOME_UNKNOWN`, and a put took over 9 s.
- Cause: Each deletion decoded the whole outbox of 4 MiB on the event loop.
- Fix: `UnsavedDeletes` decodes each mirror once, and only after a deletion asks.
- Test: `BlockedDeletionTest.costOfDeletionsDoesNotGrowWithTheOutbox`, by CPU time.
