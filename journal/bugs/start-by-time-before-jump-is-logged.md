# `from_time_ms` missed a change if it was asked directly after a forward jump of most clocks

- Found by: independent tester (model), by reading.
- Showed as: In the simulator, a start within about a second of the jump began after the change.
- Cause: The leader logs the [held-back period](start-by-time-after-forward-jump.md) only after it has sampled the clocks.
- Fix: A node whose own clock, or the sampled majority, is ahead of cluster time starts at least 5 s before cluster time.
- Later: A node whose clock stays slow noticed the jump only with its next samples. [Waiting for a future time](future-start-time-delivers-earlier-changes.md) has replaced the rule about its own clock.
- Test: `StartByTimeTest.startDirectlyAfterAForwardJumpHidesNoChange`, and `nodeWhoseClockDidNotJumpHidesNoChange`.
