# Large entries after a quiet period made a restore fail

- **Found by:** an independent tester (model).
- **How it showed:** a node refused more than 128 MiB of incomplete records.
- **Cause:** a window of increments was sized by the previous one, and sent as one unit per shard.
- **Fix:** a window is sized by the offsets of its last increment, and only small ranges are joined.
- **Test:** `TargetNodeTest.nodeHoldsAtMostOneLargeIncrementInMemory`.
- **Cost:** one serial read per window.
