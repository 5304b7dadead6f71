# After a rebuild, a retry without `first_attempt_time_ms` was applied again

- Found by: developer (model), and recorded as a known issue.
- Showed as: `admin force-leader` lost a request's outcome, and its retry was evaluated as new, although its edges may have been restored from their other halves.
- Cause: Only `first_attempt_time_ms` told a rebuilt shard that a request was older than the rebuild.
- Fix: For one `write.deduplication.window` after the rebuild, the shard refuses requests that have a `request_id`, no outcome and no such time. Their clients stop retrying within that window.
- Test: `RebuildLossTest.retryWithoutFirstAttemptTimeIsRefused`.
- Not covered: While the cluster publishes no time, no client can send one, so nothing is refused.
- Cost: New requests of that form also get `OUTCOME_UNKNOWN` in the rebuilt shards for those five minutes, because nothing distinguishes them. The clients, the command line and Cypher send the field.
