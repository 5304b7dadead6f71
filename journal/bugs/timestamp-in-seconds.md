# An edge whose `timestamp_ms` was in seconds left every window

- Found by: independent tester (model).
- Showed as: An edge with `1799537251` was stored in January 1970, and no query of recent time found it.
- Cause: Only values that were too large were refused.
- Fix: `Timestamps` refuses 10^9 to 10^10 in `timestamp_ms`, in the windows of deletes and queries, and in `from_time_ms`. All but the last accept `allow_small_timestamps`, so stored edges can still be read, restored and deleted. A `from_ms` in microseconds, which selects nothing, is refused too.
- Test: `LifecycleInterfacesIT.timesInSecondsAreRefusedUnlessTheyAreAllowed`, `StartByTimeTest.timeInSecondsIsRefused`.
