# A delete waited for a failed shard that it did not need

- Found by: independent history tester (model).
- Showed as: `OUTCOME_UNKNOWN` for `delete_edges` of one label, while the delete of an edge with another label was unsaved.
- Cause: The wait matched deletes by their source alone.
- Fix: It also matches the direction, labels and window.
- Test: `BlockedDeletionTest.deletionWaitsOnlyForTheUnsavedDeletesThatItSelects`.
