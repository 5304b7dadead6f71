# The only voter led again after a detected rollback

- Found by: the simulator, in the recovery run of seed 1150 at ee57336a.
- Shown by: `P1: another entry was committed at the index`. After `force-leader`, the survivor was the only voter, and restarted on an older disk.
  It found the rollback, elected itself, and used a term and its indexes again in the same history.
- Cause: a recovering candidate wins with the votes of all voters, which relies on one intact disk among them. With `replica_count` 1 the node refuses to start, but that check did not cover the only voter of a replicated group.
- Fix: that voter does not campaign after it has found a loss. Another `force-leader` starts a new history. The lost entries had no other copy.
- Test: `OnlyVoterRollbackTest`.
- A rollback across a reboot needed [a second fix](only-voter-leads-after-restore-and-reboot.md).
