# A group that read a snapshot had no lag and 60 s until expiry

- Found by: independent tools tester (model).
- Showed as: The expression of `ConsumerTokenExpiring` was true throughout a healthy snapshot, and a blocked member showed no lag.
- Cause: `GroupDescription` reported the lease as the expiry of a snapshot token, and read no change.
- Fix: After the snapshot's probe, it reads the first change after the snapshot. If that read fails, the row keeps its token, because the monitor renews the snapshot with it.
- Test: `GroupLagTest.lagDuringASnapshotIsTheAgeOfTheFirstLaterChange`.
- Cost: One more fetch per sample and shard in a snapshot. A long snapshot under writes now counts as growing lag.
