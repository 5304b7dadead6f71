# The simulator's progress timeout ignored `repair.rate`

- Found by: an independent tester (model), in the recovery run of seed 90 at 42866394.
- Showed as: `progress: awaiting backfill` after 60 s. The run converged after 79 s.
- Cause: the check, not the system. With `repair.rate=64KiB`, one survivor sent 2.5 MB to the wiped nodes. In the first 60 s it sent 32,568 bytes per second, half of that rate. A queue gets that beside a busy higher priority; which one was busy is not known.
- Fix: the timeout is extended once, by the time that the busiest source's bytes take at half the rate, and at most by 60 s. A run that sends nothing still fails after 60 s, and an endless repair after 120 s.
- Test: none on this code, whose seeds have other traces. The formula gives that run 59.6 s more.
