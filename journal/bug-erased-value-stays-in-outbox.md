# An erased value stayed in a snapshot's outbox

**Found by** a review of the code (model), and confirmed in the simulator. An edge was put and erased while its target shard was down for longer
than the retention. The source shard's snapshot kept the value after that shard had returned.

**Cause.** Retention's checkpoint stored the undelivered mirrors, and nothing required another one.

**Fix.** A replica that has seen expired changes in an outbox requests a checkpoint once they are trimmed. If all replicas restart between the
trim and that checkpoint, the value stays until the next one.

**Tests.** `ErasureDeadlineTest.valueLeavesTheOutboxOfASnapshotOnceItsTargetShardReturns`.

**Cost.** One checkpoint after such an outage.
