# A TTL pass skipped most large edges of one hub

- Found by: independent lifecycle tester (model).
- Showed as: On a healthy cluster, 7,370 of 10,000 expired edges of 16 KB stayed readable until the next pass, 5 minutes later.
- Cause: `ExpirySweep` skipped the edges to a shard with 64 KiB of unsaved mirrors, as if it were unavailable. One slice of its own deletes exceeds that.
- Fix: A slice first waits for such shards. It skips only one that has not saved them within 2 s, and only while its backlog lasts.
- Regression: The first version waited before every slice for any backlog. An independent tester of fixes (model) showed that live writes to a distant shard then slowed a pass from 2 s to 45 s. After the first slice, only the targets of the previous one count (`backlogOfLiveWritesDoesNotSlowThePass`).
- Test: `ExpiryTest.onePassDeletesAllLargeEdgesOfAHub`. `stalledTargetNeitherFillsTheOutboxNorStopsThePass` guards the purpose of the limit.
- Cost: An unavailable target shard delays each pass by about 2 s.
