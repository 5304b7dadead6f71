# After a second override, other shards refused the shard's edges

- Found by: independent erasure tester (model).
- Showed as: The first survivor was lost, and all other nodes restarted. After the second `force-leader`, every `put_edge` to another shard got `OUTCOME_UNKNOWN`.
- Cause: The survey asked only for routing, which a restart clears, so the override took a lower epoch than the one that the target shard had stored.
- Fix: `OverrideSurvey` also asks the reachable replicas of all other shards for their stored epochs.
- Second fix: It still happens if no node that knows the first epoch is reachable during the second override, and `force-leader` was then refused
  because the shard had a leader. It is now accepted on that leader while a higher epoch is known. That loses no write, and the mirrors are delivered.
- Limit: The operator must run it. The target's shard and the sender have the same states after "A, then B, and A's disk is wiped" as after "B, then A while B's replicas
  are stopped, and A is down for now". In the second, an automatic override of B would erase A's saved writes (P1), and accepted mirrors would stay as half edges (P8), because the repair of A's epoch has ended.
- Test: `ConcurrentOverrideTest`, with an expected failure for the limit.
