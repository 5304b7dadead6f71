# A retry was applied twice after an upgrade from 0.3.0

- Found by: independent tester (model), by reading, and confirmed on real processes.
- Showed as: With a window of 20 s, 0.3.0 applied an increment whose `first_attempt_time_ms` was 19 s ahead. A retry after the upgrade applied it again.
- Cause: 0.3.0 logged such an outcome with the present time, and delayed its expiry with system values that nothing read any more.
- Fix: A leader expires no outcome until the window has passed the times in those values.
- Test: `ClockErrorTest.outcomeOfAnEarlierReleaseStaysUntilItsFutureAttemptTimeIsRefused`.
