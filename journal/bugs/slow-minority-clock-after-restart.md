# One slow clock sets cluster time while only a bare majority has returned (open)

- Found by: independent clock tester (model).
- Showed as: Three of five nodes returned from 25 s of downtime, one with a clock 25 s behind. Commit times were 25 s early, so `from_time_ms` by a correct clock missed 10 changes.
- Cause: `ClusterClock.establishTime` takes the earliest possible median that does not precede the stored time.
- Fix: None is possible. One clock behind and two clocks ahead are both minorities, and give the same samples. The earlier time errs by at most the downtime; the later one could err by any amount. Waiting for more nodes would stop shards that have a majority.
- Test: `ClockErrorTest.slowClockInABareMajorityDoesNotSetClusterTime`, as an expected failure.
