# A late acknowledgement without an existing pin skips the rows of a new snapshot (open)

- Found by: the fixer of [the same bug for rows](bug-late-row-acknowledgement-replaces-new-snapshot.md) (model), in the simulator.
- Showed as: A member that had caught up began a snapshot in the same epoch, and a delayed acknowledgement from before it moved the group past the rows.
  The Java and Python clients begin one only after their token has expired.
- Cause: Such a token can equal one that follows the new rows. A token whose pin has expired has no order either.
- Fix: None attempted; it needs the bootstrap's identity in every token. A comparison of the token's index with the pin's creation would also drop the valid
  `end` token of a shared snapshot, which no client acknowledges twice.
- Test: `StreamPinTest.lateTokenWithoutAPinDoesNotReplaceANewBootstrap`, as an expected failure.
