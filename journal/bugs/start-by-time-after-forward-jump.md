# `from_time_ms` missed the changes of the minute after a forward jump of most clocks

- Found by: independent tester (model), by reading.
- Showed as: After slow clocks were corrected, a start at the true time of a write did not deliver it. A suspension of all machines causes the same jump.
- Cause: Cluster time follows a jump after a minute, but only unconfirmed time counted as held back.
- Fix: A leader also logs a period while most clocks are ahead of cluster time, from 5 s before it noticed. If the jump was the error, the step back ends the period, so that later starts are exact.
- Test: `StartByTimeTest.forwardJumpOfAllClocksHidesNoChange` and `startIsExactAgainAfterAllClocksWereAhead`.
