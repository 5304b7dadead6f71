# A removed TTL went on deleting edges

**Found by** an independent query tester (model). A shard's leader was partitioned from the metadata group during an expiry pass. After
the TTL's removal was acknowledged, the pass deleted up to 485 of 500 newly written edges.

**Cause.** `ExpirySweep` read the TTLs linearizably once per pass, and then compared them with the node's cache, which has no age limit.

**Fix.** Each slice uses only TTLs that the leader read linearizably in its term, and reuses a read for at most 1 s (`DeletionPolicy`).
A change succeeds only after every shard's confirmed leader has invalidated its reads. A removal is stored as a TTL of 0, so that a delayed
compare-and-set cannot match an absent key again.

Rejected by reasoning: a read per slice without invalidation, because its reply can arrive after the removal; and deleting only versions
older than the read, because an identical put keeps its version.

**Cost.** A change needs every shard's leader, and otherwise gets `OUTCOME_UNKNOWN`. A running pass makes one metadata read per second.

**Tests.** `DeletionPolicyTest.leaderWithAStaleCacheExpiresNoEdgeAfterTheRemovalOfItsTtl` and `changeIsNotAcknowledgedWithoutEveryShard`
fail without the fix. On real processes, the removal gets `OUTCOME_UNKNOWN` during the partition, and no edge is deleted once a repeat has succeeded.
