# A group with an unresolved reset did not learn of a rebuild

- Found by: independent recovery tester (model), from reading.
- Showed as: After `admin force-leader`, a group that was reset to `earliest` or `snapshot` started again with no `TOKEN_HISTORY_MISMATCH`.
- Cause: The survivor had the reset, but not the token that had resolved it. Only a token names a history.
- Fix: A position stores the epoch of its shard's last plan. A start without a token from before a later plan becomes a token of the former history.
- Test: `GroupRebuildTest.groupWhoseResetWasUnresolvedOnTheSurvivorLearnsOfTheRebuild`.
- Cost: One byte per position.
