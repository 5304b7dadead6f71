# One slow clock sets cluster time while only a bare majority has returned

- Found by: independent clock tester (model).
- Showed as: Three of five nodes returned from 25 s of downtime, one with a clock 25 s behind. Commit times were 25 s early, so `from_time_ms` by a correct clock missed 10 changes.
- Cause: `ClusterClock.establishTime` takes the earliest possible median that does not precede the stored time.
- Fix: The time itself cannot be corrected. One clock behind and two clocks ahead are both minorities, and give the same samples. The earlier time errs by at most the downtime; the later one could err by any amount. Waiting for more nodes would stop shards that have a majority.
  So a leader logs each period without a confirmed time, and how far the latest possible median was ahead (`HeldBackTimes`). `from_time_ms` in such a period starts that much earlier, but not before the period.
- Test: `StartByTimeTest.wrongClockInABareMajorityHidesNoChange`. It replaces a test that demanded the correct time.
- Also checked: The search runs on another thread, so a snapshot installation can empty the log under it. By reading, it then started too early and skipped nothing. It now asks another replica.
