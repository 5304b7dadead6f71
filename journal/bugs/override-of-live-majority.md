# An override erases the writes of a majority that is only cut off

- Found by: independent tester of the known issues (model).
- Showed as: 50 of 50 acknowledged writes were lost when the partition healed.
- Cause: The override checked only that its own replica knew no leader.
- Fix: Partial: it is refused if any reachable replica knows a leader. No complete fix exists. The survivor sees the same whether
  the majority is dead or cut off, and must obey in the first case. The majority sees the same whether the survivor is dead or
  overridden, and must commit in the first case. So both histories save writes, and one is discarded.
- Test: `OverridePreconditionTest`; the complete partition is an expected failure.
