# `from_time_ms` was refused after the floor passed several entries at once

- Found by: independent stream tester (model).
- Showed as: `TOKEN_EXPIRED` for a time after the last expired change. Nothing was lost.
- Cause: `FloorAdvancer.findFloor` stored the time of the last expired entry, which may hold no change.
- Fix: A binary search finds the last expired entry with a change.
- Test: `StreamFailureTest.startFromATimeIsAcceptedAfterTheFloorHasPassedALaterEntryWithoutChanges`.
- Cost: One more read of an entry per floor in a busy shard.
