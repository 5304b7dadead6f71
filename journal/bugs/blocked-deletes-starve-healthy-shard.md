# Deletes that needed a failed shard delayed all others

**Found by** two independent testers (models). With 100 `delete_vertex` waiting for a shard without a majority, a delete within a healthy shard
took 39 to 48 s.

**Cause.** Each blocked deletion held one of the shard's eight slots for 4 s, and then rejoined the queue.

**Fix.** The shards of a failed step are blocked until each answers an empty batch. A deletion skips its edges to blocked shards, and is then
suspended without a slot until that shard answers.

**Tests.** `BlockedDeletionTest.deletionWithinAHealthyShardDoesNotWait`.

**Cost.** When a shard fails or a new leader starts, the first deletions still hold their slots for 4 s. An erasure leaves its edges to a
blocked shard readable until that shard returns; it is not acknowledged before then.
