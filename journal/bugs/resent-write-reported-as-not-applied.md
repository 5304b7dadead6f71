# A resent write got `UNAVAILABLE` from a client that had not connected

- Found by: independent client tester (model).
- Shown by: an applied write was resent by `raftgraph write` or a new Python client while the listed node was paused. Both reported it as not applied, and Python took 10 s with `timeout_ms=200`.
- Cause: both connected before they looked at the request.
- Fix: a failure to connect is `OUTCOME_UNKNOWN` for a write with `request_id` and `first_attempt_time_ms`. In Python, a request's `timeout_ms` includes the first connection.
- Test: `MainTest.onlyAResentWriteHasAnUnknownOutcomeWithoutAConnection`, `test_resent_write_keeps_its_unknown_outcome_before_the_first_connection`.
- Cost: a Python client's first request can exceed a very short `timeout_ms`.
