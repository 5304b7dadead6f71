# A client sends writes to a returning node that it has never measured

| | |
|---|---|
| Found by | Developer (model), from the stages of the slowest writes after a rack's return |
| How it showed | On `box`, the slowest writes waited for 160 to 280 ms in a queue, and the returning node had over 24 unanswered requests, while it led no shard and its CPUs were full with the catch-up |
| Cause | A busy Java client keeps three writes in flight on a shard's preferred leader, so that its JVM compiles, unless that node's reads are slow. While index nodes answer all reads, a replica has no read samples and counted as fast. A client is busy when its requests are slow, so the rule added late writes when there were already some |
| Fix | The node must also have answered a read of the last second |
| Test | `WriteGatewaysTest.preferredLeaderThatHasAnsweredNoReadGetsNoWarmUpWrite` |
| Cost | With index nodes, a returning node compiles its request path on its first shard, which it [holds alone for one step](../tail-latency.md) |
