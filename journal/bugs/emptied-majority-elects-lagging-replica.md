# Two emptied disks let a lagging replica continue the history

- Found by: independent recovery tester (model), who started the replacements of two lost machines before `admin force-leader`.
- Showed as: The command answered "no group has lost its majority", and `status` showed no problem. Saved writes were gone under the same history id, no rebuild
  ran, and a revoked admin token was valid again.
- Cause: A candidate won with the votes of all voters, so that a group restarts after a power loss. That relies on an intact disk among those that hold a
  write. Two empty voters refuse nobody.
- Fix: A vote tells whether its replica started empty, and a unanimous election fails if those are a majority. The group waits for `admin force-leader`. A founder that has
  applied nothing is exempt, because the nodes that miss an interrupted `init` start empty.
- Test: `RecoveryTest.emptiedMajorityDoesNotElectALaggingReplica`, `ShardRebuildTest.majorityThatReturnsEmptyWaitsForTheRebuild`. `RepairTransferTest` wiped two of three
  disks to get two receivers; it now wipes two of five.
- Cost: The operator must also run the command if the remaining replica was complete, which no node can know. A majority of restored, older disks is still not detected.
