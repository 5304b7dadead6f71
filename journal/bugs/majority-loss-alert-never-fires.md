# No critical alert fired after the loss of a majority

- Found by: reader of other projects' bug reports (model).
- Showed as: With tokens, `ShardWithoutLeader` was pending for 30 s and then disappeared.
- Cause: The survivor refuses scrapes after `security.credential_timeout`, and the rule needed its metrics. A shard without any running replica reported nothing either.
- Fix: `MajorityUnavailable` uses only `up`. Every node reports `raftgraph_shards_unreachable`. Serving metrics from unconfirmed credentials was rejected, because a revoked token would keep access.
- Test: `RevocationIT.criticalAlertNeedsNoMetricOfANodeThatHasLostTheMajority`, `RackFailureIT.metricsReportAShardThatHasLostAllItsReplicas`.
