# The Java client retried a new write with a time that was too far ahead

- Found by: independent tester (model), by reading.
- Showed as: Every attempt kept the `first_attempt_time_ms` that had got `UNAVAILABLE`, although the client had learned a new time.
- Cause: After a clock error retry time runs a tenth slower, so the estimate of a client that is idle for ten windows is over one window ahead. Only a time that was too old was replaced.
- Fix: A write that no shard can have applied takes a new time after `UNAVAILABLE`, as in the Python client.
- Test: `FirstAttemptTimeTest.newWriteReplacesItsTimeAfterAnUnavailableError`.
