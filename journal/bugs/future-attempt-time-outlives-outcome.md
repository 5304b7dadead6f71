# A retry was applied twice if its `first_attempt_time_ms` was in the future

- Found by: developer (model), by reading.
- Showed as: In the simulator, cluster time stepped back by 2 minutes. A write whose time still ignored that step 4 minutes later was applied again by a retry after another 6 minutes. An idle client has such an estimate.
- Cause: The outcome expired one window after its commit, but retries were refused only one window after their `first_attempt_time_ms`.
- Fix: Before such a write, the leader logs an `AttemptTimeSkew`, which delays the expiry of outcomes by the difference. A time that is over one window ahead is ignored, since no bounded memory covers it; see [the backward step](retry-applied-twice-after-backward-step.md).
- Regression: The first version kept one maximum, which any client that was 1 ms ahead prolonged for good, as an independent tester of fixes (model) showed. Each power of two now ends by itself (`smallSkewDoesNotProlongALargeOne`).
- Test: `ClockErrorTest.retryWhoseTimeIgnoredAnEarlierStepIsNeverAppliedAgain`, and `refusalOfAReusedIdOutlastsItsFutureAttemptTime` for refusals.
- Cost: While a client is ahead: one small record per shard and tenth of the window, and up to twice the memory for outcomes. An id that is reused after the window can meanwhile be refused by that shard alone. One more byte per write between nodes.
