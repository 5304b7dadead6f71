# Three simulator seeds timed out waiting for a backfill

- Found by: the simulator: seeds 42780, 63910 and 88170 of release 0.2.0.
- Wrong guess: [the offsets](backfill-stall-after-crash.md). In a log of every copy, the sampled sizes were right and the rate limit had no debt.
- Cause: A step copied one segment, after several sequential disk tasks and round trips. With 1 KiB segments and slow disks that took 0.1 to 0.25 s each, so one
  backfill took one to three minutes, and consecutive moves added theirs.
- Fix: A step copies up to 64 small segments concurrently. A first form without a bound by the rate delayed their adoption for seconds, which `HistoryLossTest` showed.
- Test: `RepairProgressTest`.
- `Convergence` no longer gives a backfill 300 s more than everything else.
