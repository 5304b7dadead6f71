# Heartbeats starved a busy shard if one token per shard took over 10 s

- Found by: independent tester of fixes (model).
- Showed as: With 256 shards and 50 ms per token, Java handled 27 of 700 changes; 0.2.0 handled 6.
- Cause: One round of heartbeats outlasts `HeartbeatLimiter`'s interval, so the handler's queue never emptied. The busy shard got one batch, with one change, per pass through that queue.
- First attempt: Passing one heartbeat per four queued batches, and one per shard in 5 minutes, handled 683, but was undone: the same shards always got the credit. Another tester (model) showed that a filtered member was then removed from its group after 125 s, and got `TOKEN_EXPIRED` with a retention of 30 s.
- Fix: No further heartbeat is skipped. `BatchMerger` gives the queued small batches of a shard one task and one `onToken`. The position advances only when that call returns.
  A merge ends at 32 KiB, or once it has run for as long as it waited, at most 5 s. Concurrent merges divide that time.
- Test: `SlowHandlerIT.busyShardCatchesUpAlthoughOneTokenPerShardTakesOverTenSeconds`, `BatchMergerTest`, `BatchDispatcherTest`.
- Cost: A merge delays the other shards for its duration.
- Python: Not the same bug. It delivers in order of arrival, so a longer delay means fewer heartbeats. In six runs of 240 s, its delay levelled off at 25 to 28 s.

Each cell is one run of 240 s with 10 changes per second, and gives the maximum delay after the first 250 changes.

| Time in `onChange` | A fixed limit of 1 s, rejected | The limit above |
|---|---|---|
| None | 6.5 s | 6.2 s |
| 10 ms | 9.6 s | 9.2 s |
| 40 ms | 139 s, with 995 of 2,400 changes | 25 s, with 2,161 changes; still growing by 2 s per minute |

The last row is just beyond this handler's capacity: tokens take about 60% of its time. A higher limit would trade their age for changes.
