# A late retry was applied twice after cluster time had stepped back

- Found by: independent tester of the core (model).
- Showed as: 10 of 10 counters were 2, after a retry that was older than the deduplication window.
- Cause: The outcome moved back with logged time and expired one window later. By then the retry's `first_attempt_time_ms` was no longer in the future, and looked younger by the size of the step.
- Fix: The leader logs the `RepeatedTimeRange`, and its outcomes stay until one window after its end. The first version took the range from the shard's log alone, and a second tester (model) showed that it missed idle shards; it now includes the clock's own step. The range ends a tenth of the window later, for clients that have not seen the step.
- Open, for a step above the window: cluster time then repeats times whose outcomes had expired before the step. A retry from such a time has the bytes of a new request, and the shard has the same state in both cases. Only a cluster time that never steps back avoids that, and it would keep every clock error for good. The clients stop their own retries within the window by the monotonic clock.
- Test: `ClockErrorTest.retryIsNeverAppliedAgainAfterABackwardStep` and `idleShardKeepsAnOutcomeThatWasStampedBeforeABackwardStep`; `retryIsRefusedWhenClusterTimeReachesItsFirstAttemptAgain` is an expected failure.
- Cost: After such a step, outcomes take up to about twice their memory for one window.
