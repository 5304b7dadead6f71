# Readers of large log entries starved each other

- Found by: independent stream tester (model).
- Showed as: 20 of 36 lagging consumers got nothing but `UNAVAILABLE`.
- Cause: Each read of a 4 MB entry was charged at once, so the queue outlasted the timeouts, and it still ran the expired reads.
- Fix: A batch from a large entry waits in the queue and pays for its own changes. Expired reads are dropped.
- Test: `LargeEntryHistoryTest`.
- Cost: An entry that leaves the cache between batches is read again beyond `stream.history.rate`, one read per loop at a time.
