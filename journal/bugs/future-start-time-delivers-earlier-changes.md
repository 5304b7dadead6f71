# A start at a time delivered changes before that time

- Found by: independent tester (model).
- Showed as: A stream or group with a `from_time_ms` 5 s ahead began at once. On a node with a fast clock, any start began up to 5 s early.
- Cause: A future time resolved to the end of the log. A node also took its own fast clock for a jump of the majority that it had not sampled yet.
- Fix: `StartTimeWait` delays the start until the time has passed, and a replica refuses a time that it has not reached. A group stores a future time unresolved, for each shard's owner. After a jump of most clocks the true time is in the future of cluster time, so the same wait covers the second until the jump is sampled. That replaces the rule about the node's own clock, and closes the [open case](start-by-time-before-jump-is-logged.md) of a node whose clock did not jump.
- Rejected: A token that carries the time. The stream would skip sequences, which the clients of 0.4.0 treat as a gap, and it would need feature level 2.
- Test: `StartByTimeTest.futureTimeDeliversNoEarlierChange`, `oneFastClockDeliversNoEarlierChange` and `nodeWhoseClockDidNotJumpHidesNoChange`.
- Cost: The first line comes no sooner than 250 ms after the start time.
