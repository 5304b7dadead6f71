# A retry that a node had read before its pause was applied again

- Found by: independent tester (model).
- How it showed: Retries without `first_attempt_time_ms` reached a node at 0.65 windows, and it was paused until the window had ended. Up to 8 of 400 counters were 2.
- Cause: `PauseGuard` checks only on arrival. The shard then aged the retry from its arrival, and allowed it a whole window.
- Fix: The call says that the age is unknown, and the shard refuses it a fifth of the window after its arrival. Backdating the time instead would
  compare it with the shard's expiry limit, which can be too late after a clock error, and refuse new writes.
- Test: `RequestIdReuseTest.retryThatWaitsOnItsCoordinatorUntilItsOutcomeExpiresIsNotAppliedAgain`.
- Cost: One byte per call. Such a write gets `OUTCOME_UNKNOWN` if it waits for more than 1 minute, even with a longer `timeout_ms`.
- Limit: A node that does not yet know cluster time records no arrival time, so its writes are not aged.
