# A copy of a cluster dropped a new row that differed only in an ignored column

- Found by: independent tester (model).
- Shown by: after an export and its import, a second payment of the batch with another `--ignore`d terminal was counted as unchanged.
- Cause: a copy cannot compute the source cluster's keys, and matched by timestamp and properties. The key also covers ignored columns.
- Fix: such a match is refused if the row's file has an ignored column. Only the source's secret could decide it, and no export may carry that (see [import-key-secret.md](../import-key-secret.md)).
- Test: `BatchImportIT.copyOfTheClusterStillNeedsABatchAndHasTheSameKeys`.
- Cost: in a copy, an exact repeat of such a file is refused too.
