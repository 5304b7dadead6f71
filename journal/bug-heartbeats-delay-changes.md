# Queued heartbeats delayed changes more and more

- Found by: independent tester of the clients (model).
- Showed as: With 64 idle shards and 25 ms per token, the delay of changes grew by 1 s per second, in Java and Python.
- Cause: Both clients delivered every heartbeat, and only the credit bounded their queue.
- Fix: A heartbeat replaces a queued one that directly precedes it in its shard.
- Test: `SlowHandlerIT`, and `test_heartbeats_do_not_accumulate_while_the_application_is_busy`.
