# A repair source waited for bytes that it had not sent

- Found by: the simulator, in the recovery run of seed 90 at 1d287b77.
- Shown by: 11 replicas still awaited their backfill 60 s after a `force-leader`. All advanced, but their only complete source sent exactly 20 replies per second: 28 KB/s, with a `repair.rate` of 64 KiB.
- Cause: a request for records reserves a whole chunk of the source's rate, here 256 KiB for a reply of 1.4 KB. The queue set its timer for the reserved bytes, at most 50 ms, and noticed the refund only then.
  A compressed reply has such a refund too.
- Fix: a refund restarts the queue's dispatch. With the fix enabled only after the faults of that run, it converges in 34 s.
- Test: `BackfillTest.sourceSendsSmallSegmentsAtItsRepairRate` and `BackgroundQueueTest.correctedTaskDelaysTheNextOnlyByItsActualBytes`.
- Wrong guess: the recent changes to the choice of sources. The backfill asks every peer that answered, also those that lack the range, but an empty reply costs no rate.
- Remaining: the simulator's 60 s do not grow with the retained log. This run kept 2.6 MB, because snapshot pins and then the rebuild of the metadata group suspended retention.
  A run that must copy more than 60 s of `repair.rate` from one survivor would still fail.
