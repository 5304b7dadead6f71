# A rebuild streamed edges again that another lost shard won

- Found by: the author of the rebuild (model), who documented it.
- Showed as: In the simulator, one put appeared three times in its source's stream: the original, a copy with a new version, and one that restored the old version.
- Cause: The unconfirmed tail got new versions before the winners between lost shards were known.
- Fix: Lost shards exchange their recorded link positions first, and each renews only the edges that it wins. An earlier release answers later, which only delays the rebuild.
- Test: `ShardRebuildTest.lostShardStreamsNoEdgeAgainThatAnotherLostShardWins`.
- Cost: One sync and one round trip per rebuild.
