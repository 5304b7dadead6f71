# A shard elected no leader after a move and two reboots

- Found by: the simulator (seeds 210940 and 218244).
- Showed as: All three voters ran, but at least two stayed `RECOVERING`. Nothing was lost.
- Cause: A partitioned leader had appended a promotion at a high index. The others overwrote it, and finished the move at lower indexes.
  The term query took each configuration with a higher index for a successor, so it waited for the former voter, which had deleted its replica.
- Fix: A proposal counts only if its holder's committed configuration is the newest one. Any other holder lacks a committed entry, so no
  candidate wins with that log.
- Test: `MembershipTest.recoveryDoesNotWaitForVoterOfOverwrittenConfiguration`.
- Limit: If the others instead undo the move, and both lose the commit point of that one entry in a reboot, the promotion
  still looks like a successor, and they wait for its destination.
  `MembershipTest.recoveryDoesNotWaitForDestinationOfUndoneMove` shows that, as an expected failure.
