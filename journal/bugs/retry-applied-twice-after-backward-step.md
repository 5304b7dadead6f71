# A late retry was applied twice after cluster time had stepped back

- Found by: independent tester of the core (model).
- Showed as: 10 of 10 counters were 2, after a retry that was older than the deduplication window.
- Cause: The outcome moved back with logged time and expired one window later. By then the retry's `first_attempt_time_ms` was no longer in the future, and looked younger by the size of the step.
- Fix: The leader logs the `RepeatedTimeRange`, and its outcomes stay until one window after its end. The first version took the range from the shard's log alone, and a second tester (model) showed that it missed idle shards; it now includes the clock's own step. The range ends a tenth of the window later, for clients that have not seen the step.
- Second fix: That left steps above the window open. A [watermark that only rises](../cluster-time.md#retries-by-a-time-that-cannot-go-back) replaced the range.
- Test: `ClockErrorTest.retryIsNeverAppliedAgainAfterABackwardStep`, `idleShardKeepsAnOutcomeThatWasStampedBeforeABackwardStep` and `retryIsRefusedWhenClusterTimeReachesItsFirstAttemptAgain`; `RetryUnderClockFaultsTest`.
