# Erased properties stayed for twice the retention

**Found by** an independent tester (model). On an idle shard with a retention of 65 s, the value left the segments after 133 s.

**Cause.** A segment is sealed after the floor has passed its changes, so it ends with the floor's own entry, which had to age as well.

**Fix.** A replica whose oldest segment has no retained change asks the leader to move the floor past it, which expires no change.

**Tests.** `ErasureDeadlineTest.valueIsGoneAfterOneRetentionTime`.

**Cost.** One search of the log per segment.
