# After a second override, other shards refused the shard's edges

- Found by: independent erasure tester (model).
- Showed as: The first survivor was lost, and all other nodes restarted. After the second `force-leader`, every `put_edge` to another shard got `OUTCOME_UNKNOWN`.
- Cause: The survey asked only for routing, which a restart clears, so the override took a lower epoch than the one that the target shard had stored.
- Fix: `OverrideSurvey` also asks the reachable replicas of all other shards for their stored epochs.
- Limit: It can still happen if no replica that has stored the first epoch is reachable during the second override.
- Test: `ConcurrentOverrideTest`.
