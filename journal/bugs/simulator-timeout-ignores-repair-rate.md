# A repair source used only part of a low `repair.rate`

- Found by: an independent tester (model), in the recovery run of seed 90 at 42866394.
- Showed as: `progress: awaiting backfill` after 60 s. With `repair.rate=64KiB`, one survivor sent about 32,000 bytes per second, although tasks were always waiting.
- Cause: a request is first charged as a whole chunk, and the unused part is refunded after its read. The queue's burst of 5 ms, here 328 bytes, clipped that refund, so the time of each read was lost.
- Wrong guess: that a higher priority had halved the rate. The sending queue has the highest. The simulator's progress timeout was then extended by up to 60 s, which hid the bug.
- Fix: a queue keeps a refund while tasks wait. In the test below, the source went from 49,000 to 60,000 bytes per second. The progress timeout is 60 s again. The original run cannot be replayed on this code, whose seeds have other traces.
- Test: `RepairProgressTest.sourceWithASlowDiskUsesAllOfALowRate`, `BackgroundQueueTest.lateRefundStartsTheTasksThatItsChargeHasDelayed`.
- Cost: the tasks that an overestimate has delayed start together.
