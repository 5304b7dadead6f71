# A step of uptime expired a new snapshot

- Found by: the simulator (`--focus RECOVERY --seed 7300336`), run by an independent tester (model).
- Showed as: `TOKEN_EXPIRED` for a snapshot that was about 100 ms old.
- Cause: The node lost its file `clock`, so uptime began at 0. Shard 0 logged a pin at 1,001 ms. An older pin of shard 2 then advanced uptime to 6,976 ms, and that step counted toward the new pin's age.
- Fix: `UptimeClock` remembers the steps of its process, and leaves them out of the age of a time that the process has passed. Rejected: moving a pin from the future back to the present, because a peer's sample steps uptime too and would then expire it.
- Test: `SnapshotClockTest.lostClockFileAndThePinOfAnotherShardDoNotExpireASnapshot`.
- Cost: A pin does not age while its leader's machine is suspended. The steps are not stored, so a restart or a new leader that has not seen the step can still expire such a pin early.
