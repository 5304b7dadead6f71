# A node applied a write again after a pause longer than the window

- Found by: independent tester (model).
- How it showed: The first attempt waited in a paused node's socket. Its retry was applied elsewhere, the outcome expired, and the node then applied it again.
- Cause: Without `first_attempt_time_ms`, a write's age was counted from the moment it was read.
- Fix: After a long pause `PauseGuard` refuses writes that have an id but no time. A copy that the network or a proxy delays beyond the window
  is identical to a new request, so only the field covers that; the retry steps now ask for it on every attempt.
- Test: `RequestIdReuseTest.copyThatWaitedDuringAPauseIsNotAppliedAgain`.
- Cost: After a pause of 1 minute or more, that node refuses such writes for as long as it was paused, at most 2.5 minutes.
