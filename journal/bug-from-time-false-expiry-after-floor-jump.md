# `from_time_ms` is refused after the floor passes several entries at once (open)

- Found by: independent stream tester (model).
- Showed as: `TOKEN_EXPIRED` for a time after the last expired change. Nothing is lost.
- Cause: `FloorAdvancer.findFloor` stores the time of the last expired entry, which may hold no change.
- Fix: Not yet made. A binary search with `findSequence` would find the last expired entry with a change.
- Test: `StreamFailureTest`, as an expected failure.
