# The only voter led again after a detected rollback

- Found by: the simulator, in the recovery run of seed 1150 at ee57336a.
- Shown by: `P1: another entry was committed at the index`. After `force-leader`, the survivor was the only voter, and restarted on an older disk.
  It found the rollback, elected itself, and used a term and its indexes again in the same history.
- Cause: a recovering candidate wins with the votes of all voters, which relies on one intact disk among them. With `replica_count` 1 the node refuses to start, but that check did not cover the only voter of a replicated group.
- Fix: that voter does not campaign after it has found a loss. Another `force-leader` starts a new history. The lost entries had no other copy.
- Test: `OnlyVoterRollbackTest`.
- Remaining: a rollback that the only voter cannot detect, across a reboot, is served as with one replica. `RecoverySimulation` can inject that when its concurrent
  command makes the damaged machine a survivor, although the fault model excludes damage to every copy. Such a seed would fail.
