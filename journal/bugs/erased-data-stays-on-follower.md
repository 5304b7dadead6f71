# A late follower kept erased properties

**Found by** an independent tester (model). A follower of an idle shard was paused when the changes expired, and still had the value 11 retention times later.

**Cause.** Replicas seal their segments at different indexes, and the leader moved the floor and requested checkpoints only for its own.

**Fix.** Every replica asks the leader for the floor and the checkpoint that its own segments need.

**Tests.** `ErasureDeadlineTest.followerThatMissedTheExpiryDeletesTheValue`.

**Cost.** A late follower can cause one more checkpoint on all replicas.
