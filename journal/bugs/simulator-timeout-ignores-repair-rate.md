# The simulator's progress timeout ignored `repair.rate`

- Found by: an independent tester (model), in the recovery run of seed 90 at 42866394.
- Showed as: `progress: awaiting backfill` after 60 s. The run converged after 79 s.
- Cause: both the check and the system. With `repair.rate=64KiB`, one survivor sent 2.5 MB to the wiped nodes, at about 32,000 bytes per second. The check allowed no time for that, although the rate is only an upper bound. At the full rate, the run would have met the timeout.
- Wrong guess: that a higher priority had halved the rate. The sending queue has the highest. In a replay by an independent tester (model), its rate stayed at 65,536 and tasks were always waiting, so the source left half of its budget unused. That is not fixed. The untested suspect is the queue's burst of 5 ms, here 328 bytes, which clips the refund for a compressed or short chunk.
- Fix: the timeout is extended once, by the time that the busiest source's bytes take at half the rate, and at most by 60 s. A run that sends nothing still fails after 60 s, and an endless repair after 120 s.
- Test: none on this code, whose seeds have other traces. The formula gives that run 59.6 s more.
