# A retry request without a time was applied twice

- Found by: independent client tester (model).
- How it showed: After a step of the client's wall clock, `getRetryRequest()` had no `first_attempt_time_ms`. Resent after the window, it was applied again.
- Cause: The client sends 0 while it does not know cluster time, and stamped the resent request as a new one.
- Fix: Both clients put a lower bound of the call's start into the retry request, from the reports that have arrived by its end.
- Test: `ClusterTimeEstimateTest.retryRequestHasATimeAlthoughTheEstimateWasUnknown`, `test_retry_request_has_a_time_after_a_step_of_the_wall_clock`.
- Cost: If no node has ever reported a time, the retry can only learn a remembered outcome.
