# Two short delays let a retry take effect again

- Found by: independent write tester (model).
- Showed as: 10 of 10 counters were 2 after pauses of 10 s and 6 s, with a window of 60 s and no `first_attempt_time_ms`.
- Cause: The client leaves a fifth of the window, and the node allowed a fifth both before and after the arrival.
- Fix: Each gets a tenth.
- Test: `RequestIdReuseTest.retryThatIsDelayedBeforeAndAfterItsArrivalIsNotAppliedAgain`.
- Cost: By default, such writes are refused after a pause of 30 s instead of 60 s.
