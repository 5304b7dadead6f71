# `force-leader` with several shards could not be repeated

- Found by: developer (model), by reading.
- Shown by: after a command had failed at its second shard, the next one ended at the first with "needs no override".
- Cause: the command ended at any refusal.
- Fix: it skips a shard that the chosen node leads. It still ends at a shard with another leader, which shows that other replicas run, and fails if no shard needed the override.
- Test: `BadDiskIT.overrideRevivesAShardWithoutAMajorityInANewHistory`.
