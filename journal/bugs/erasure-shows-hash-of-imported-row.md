# An erasure showed a hash of an imported row

- Found by: independent tester (model).
- Shown by: a dry run of 1,000 guesses found the phone number of an erased edge from the key in its change.
- Cause: the derived key was an unsalted hash of the row.
- Fix: from feature level 2, keys use [the cluster's secret](../import-key-secret.md). Stored keys stay as they are.
- Test: `BatchImportIT.newRowHasASaltedKeyAndARowOfRelease040KeepsItsOwn` and `copyOfTheClusterStillNeedsABatchAndHasTheSameKeys`.
- Cost: 25 instead of 16 bytes per key, and the reads that the design entry lists.
