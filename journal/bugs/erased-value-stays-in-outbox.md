# An erased value stayed in a snapshot's outbox

**Found by** a review of the code (model), and confirmed in the simulator. An edge was put and erased while its target shard was down for longer
than the retention. The source shard's snapshot kept the value after that shard had returned.

**Cause.** Retention's checkpoint stored the undelivered mirrors, and nothing required another one.

**Fix.** A replica requests a checkpoint while its snapshot holds a mirror that is both expired and trimmed. The first fix watched for the trim
in memory, and so missed it if all replicas restarted before the checkpoint. The condition now comes from the snapshot itself.

**Tests.** `ErasureDeadlineTest.valueLeavesTheOutboxOfASnapshotOnceItsTargetShardReturns`.

**Cost.** One checkpoint after such an outage.
