# A suspended leader continued without the writes of an emptied majority

- Found by: independent tester (model).
- Showed as: The leader's machine was cut off and suspended with its clocks. The other two replicas saved a write and then lost their disks. The shard went on without `force-leader`.
- Cause: No time passed for the leader, so it never stepped down, and the only replicas that knew of the later term were empty. They recovered from it.
- Fix: A replica that has started empty says so in its reply to a term query. If a majority has, a replica recovers only from a leader that it has elected, or that a current majority has confirmed.
  The leader then steps down after an election timeout, and the shard waits for `force-leader`.
- Wrong guess: that no fix exists, because the leader cannot tell this from two wipes beside a live leader. It need not: a live leader also steps down unless the empty replicas catch up within a second.
- First attempt: every empty replica waited for a confirmed leader. That also delayed a single wipe beside a slow voter, and failed `MembershipTest`.
- Test: `StaleWitnessTest.suspendedLeaderDoesNotContinueWithoutTheWritesOfAnEmptiedMajority`.
- Cost: Wiping a majority at once always needs `force-leader`. Before, it did unless the wiped nodes recovered within an election timeout.
