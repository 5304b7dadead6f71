# A follower that connected late left the whole repair to the leader

- Found by: CI, as one failure of `RepairIT.emptyDiskGetsASnapshotAndThenTheRetainedHistory` on a machine with a load of 50. The cause was traced in the code, not in that run's logs.
- Shown by: an empty replica copied the log instead of a snapshot.
- Cause: a starting node can hear from the leader before it is connected to the follower, or the follower's manifest can be over 250 ms late. The plan then counted the leader's snapshot
  four times to spare the leader, and so took the larger log, also from the leader. A follower that was not connected was not asked again in that round.
- Fix: the leader's snapshot costs more only if a follower can send something. A peer that connects during a round becomes a source.
- Test: `RepairPlanTest.leaderSendsItsSnapshotIfItWouldAlsoSendTheLog`, `RepairSourceTest.followerThatConnectsLateStillSendsMostOfTheCopy`.
