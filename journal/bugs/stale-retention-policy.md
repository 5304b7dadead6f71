# A returning node applied a replaced retention

**Found by** an independent membership tester (model). A node was partitioned while the retention was raised from 4 s to 72 h. When it
regained a leadership, tokens from after the change got `TOKEN_EXPIRED`.

**Cause.** `RetentionService` took the policy from the node's cache, which could be refreshed later than the leadership returned.

**Fix.** `FloorAdvancer` searches with the cached policy, but logs a floor only if `DeletionPolicy` confirms that policy, as for
[TTLs](removed-ttl-deletes-new-edges.md). A periodic read was rejected by reasoning: it would wake an idle metadata group.

**Cost.** Retention pauses, and logs grow, while a leader cannot reach the metadata group. Showing the policy needs that group, and
changing it also needs every shard's leader.

**Test.** `DeletionPolicyTest.returningNodeDoesNotApplyAReplacedRetention` fails without the fix.
On real processes, no token expired in 12 attempts.
