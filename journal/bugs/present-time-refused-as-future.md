# `from_time_ms` of the present was refused as a future time

- Found by: independent tester (model), in a recorded history with clock faults.
- Showed as: A node that had restarted with a slow clock and was cut off answered with the final error `INVALID_ARGUMENT`. So did every node in the minute after a forward jump of most clocks by over a minute.
- Cause: The check compared the time with cluster time, although the node knew that this may be behind.
- Fix: The limit includes the possible lag of cluster time.
- Test: `StartByTimeTest.nodeWithAnUnconfirmedSlowClockDoesNotTakeThePresentForTheFuture` and `presentIsAcceptedAfterAForwardJumpOfOverAMinute`.
