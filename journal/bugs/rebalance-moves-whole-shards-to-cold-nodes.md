# Adding nodes under load failed requests

- Found by: the benchmark's scenario `add-nodes`.
- Showed as: requests timed out or were refused for about 15 s.
- Cause: All new nodes took the same shards first, four at a time. Those shards then had only cold JVMs.
- Fix: The shards on the fullest nodes move first, and a rebalancing yields to live requests. See [bad-days](../bad-days.md#adding-nodes).
- Test: `MovePlannerTest.noShardMovesAllItsReplicasToAddedNodes`, `RebalancingPaceTest`.
