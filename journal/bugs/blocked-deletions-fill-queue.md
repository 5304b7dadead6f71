# Blocked deletions filled the queue of a healthy shard

**Found by** an independent tester (model). After 9,931 deletes that needed a failed shard, a vertex without edges could not be deleted.

**Cause.** One limit of 4 MiB covered all deletions of a shard.

**Fix.** Beyond the limit, suspended deletions do not count against a request whose vertices have no edge to a blocked shard among their first 64.
They may grow to 16 MiB.

**Tests.** `BlockedDeletionTest.fullQueueRefusesOnlyDeletionsThatNeedTheFailedShard`.

**Cost.** Only while the queue is full: up to 64 edges are read per deleted vertex.
