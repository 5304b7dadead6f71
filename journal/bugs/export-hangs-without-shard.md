# `export` never ended while a shard had no majority

- Found by: independent data tools tester (model).
- How it showed: With `--timeout 5s`, `export` and an import that reads a snapshot still ran after 90 s.
- Cause: They waited for a consumer, which retries without a limit.
- Fix: `ConsumerBuilder.setRetryTimeout` stops a consumer whose attempts for one shard have failed for that long. A timer for missing rows
  would also have ended slow or filtered snapshots.
- Test: `ExportTimeoutIT`.
- Cost: An export no longer outlasts an outage longer than `--timeout`.
