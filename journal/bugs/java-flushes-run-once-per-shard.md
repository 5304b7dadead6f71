# A Java member flushed its output once per shard, in series

- Found by: independent client tester (model).
- Showed as: With 64 shards and flushes of 500 ms, acknowledgements lagged by 40 s, and a join stopped delivery for 48 s.
- Cause: `OutputFlusher` queued one flush for each caller.
- Fix: All callers share the next flush that has not started.
- Test: `ConsumerGroupIT.shardsThatWaitForAFlushShareIt`.
