# A shard elected no leader after a move and two reboots

- Found by: the simulator (seeds 210940 and 218244).
- Showed as: All three voters ran, but at least two stayed `RECOVERING`. Nothing was lost.
- Cause: A partitioned leader had appended a promotion at a high index. The others overwrote it, and finished the move at lower indexes.
  The term query took each configuration with a higher index for a successor, so it waited for the former voter, which had deleted its replica.
- Fix: A proposal counts only if its holder's committed configuration is the newest one. Any other holder lacks a committed entry, so no
  candidate wins with that log.
- Test: `MembershipTest.recoveryDoesNotWaitForVoterOfOverwrittenConfiguration`.

## After an undone move

- Showed as: If the others instead undid the move, and both lost the commit point of that one entry in a reboot, the promotion
  still looked like a successor, and they waited for its destination.
- Fix: A leader removes a learner only after it has committed a configuration in its own term, and repeats the present one if it has none.
  The removal then proves in every log that a configuration has committed which the holder of the promotion lacks.
  The term of each configuration in `TermReply` would prove the same, but changes the protocol and the rule that keeps votes safe.
- Test: `MembershipTest.recoveryDoesNotWaitForDestinationOfUndoneMove`.
- Cost: One more entry in a move that changes its leader before its last step.
