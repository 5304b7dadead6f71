# Heartbeats starve a busy shard if one token per shard takes over 10 s (open)

- Found by: independent tester of fixes (model).
- Showed as: With 256 shards and 50 ms per token, Java handled 27 of 700 changes; 0.2.0 handled 6.
- Cause: One round of heartbeats outlasts `HeartbeatLimiter`'s interval.
- Fix: None. Passing one heartbeat per four queued batches, and one per shard in 5 minutes, handled 683, but was undone: the same shards always got the credit. Another tester (model) showed that a filtered member was then removed from its group after 125 s, and got `TOKEN_EXPIRED` with a retention of 30 s. Untried: several batches of a shard per turn.
- Test: `HeartbeatLimiterTest`, as an expected failure.
