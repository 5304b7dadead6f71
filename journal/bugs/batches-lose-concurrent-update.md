# A later batch overwrites a change that followed the read of its input

- Found by: an independent tester (model).
- Showed as: `CALL {} IN TRANSACTIONS` deleted an account that another client had reopened, and lost a deposit.
- Cause: each batch cleared the versions with which the input rows had been selected.
- Fix: [the rule for all reads](../cypher-read-validation.md). The reads of the input apply to every batch, and follow the statement's own commits.
- Test: `LostUpdateTest.laterBatchConflictsWithAChangeOfWhatItsInputHasRead`, `RandomUpdateTest`.
- Cost: such a statement now fails with `PARTIALLY_APPLIED` if a property that its input used has changed in a vertex that it writes.
