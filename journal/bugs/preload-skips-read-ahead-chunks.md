# The preload did not verify the chunks that the kernel read ahead

- Found by: an independent tester (model), reading `SnapshotFile`. No release had it.
- Shown by: after a reboot, damage in a snapshot stayed unnoticed until a read or the scrub reached it. No answer was wrong, but the replica counted as healthy, also for `admin safe-to-stop`.
- Cause: the preload asked before each chunk of 256 KiB whether it was cached. Its own page faults read up to `read_ahead_kb` ahead, so the following chunks looked cached.
- Fix: it asks once, and verifies the whole file if any page is missing.
- Test: `SnapshotTest.preloadFindsDamageInAChunkThatTheKernelHasReadAhead`.
