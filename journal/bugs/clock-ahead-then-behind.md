# Two short clock errors expired the whole stream

**Found by** an independent tester (model). All clocks were 1 hour ahead for 65 s, and then 2 days behind for 80 s. Every earlier token expired.

**Cause.** While the log's time index ended in the future, retention made a binary search over the entries' own times, which are not sorted.
`from_time_ms` used the same search, and could skip changes.

**Fix.** Retention no longer reads those times. An entry expires by the time index, or once the replica has held it for the retention by its
monotonic clock (`EntryAges`). Only the latter applies from an entry that arrived while cluster time had stepped back. `from_time_ms` scans linearly.

**Tests.** `EarlyDeletionTest.clocksThatAreAheadAndThenBehindExpireNoChange` and `LoggedTimeSearchTest`.

**Cost.** While the time index ends in the future, a restart delays retention, and `from_time_ms` may read the whole log.
