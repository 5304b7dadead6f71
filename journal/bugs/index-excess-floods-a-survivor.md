# The reads that two index nodes could not carry flooded the slowest survivor

**Found by** a developer (model), [on 27 machines](../fleet.md#the-whole-outage-035-of-the-requests-failed) with a rack down. The [client's new use of the shards](slow-index-node-fails-reads.md), which was not released, exposed it.

**Symptom.** Twice, for about 30 s, half a million reads and 100,000 writes failed. The slowest replica node sent up to 176,000 messages a second instead of 17,000, the indexes lagged by up to 2.8 s, and they became unready.

**Cause.** A feedback loop. The hops of the diverted reads delayed that node, which every quorum round needed. Reads on the index then started before their round was complete and ran again, up to once per answer,
so the index answered fewer and more were diverted. The fallback window did not close, because it followed the median peer. A diverted read never returned to the index.

**Fix.** The window halves, down to 4, while a shard's majority needs a congested node. An overloaded index node waits 150 ms for a round instead of 20. The client's retries alternate between the index and the shards.

**Tests.** `IndexFallbackTest.windowShrinksForOneCongestedNodeOnlyIfAMajorityNeedsIt`, `IndexWaitTest.overloadedNodeWaitsForASlowVoterInsteadOfRunningAReadTwice` and `IndexOverloadTest.readsThatTheShardsRefuseReturnToTheIndex`.
A [shorter run on calmer machines](../fleet.md#with-the-fixes-13-reads-failed) still failed 13 reads.

**Cost.** On an overloaded index node, one slow shard delays the reads of other shards by up to 130 ms more.
