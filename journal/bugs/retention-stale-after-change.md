# A read after a retention change showed the old value

**Found by** an independent tester (model). Of 10 immediate reads, 7 to 10 were stale, and a second change got `UNAVAILABLE`.

**Cause.** `UpdateRetention` used the node's cache.

**Fix.** It reads the policy linearizably.

**Tests.** `DeletionPolicyTest.readReturnsAnAcknowledgedRetentionAtOnce`.

**Cost.** Reading the policy needs the metadata group.
