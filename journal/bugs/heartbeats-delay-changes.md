# Queued heartbeats delayed changes more and more

- Found by: independent tester of the clients (model).
- Showed as: With 64 idle shards and 25 ms per token, the delay of changes grew by 1 s per second, in Java and Python.
- Cause: Both clients delivered every heartbeat, and only the credit bounded their queue.
- Fix: A heartbeat replaces a queued one that directly precedes it in its shard. A second tester (model) showed that this was not enough: with one batch per shard and turn, Java handled 53 of 1,500 changes of a busy shard. Python now also skips heartbeats for four times the latency of the last batch, at most 10 s. With that rule Java handled only 570, so its `HeartbeatLimiter` passes one per shard and 10 s while any shard has a backlog.
- Test: `SlowHandlerIT`, and `test_heartbeats_do_not_accumulate_while_the_application_is_busy` and `test_heartbeats_leave_a_slow_application_idle_time`.
