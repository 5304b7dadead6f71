# The repair of half edges recreated an erased vertex

- Found by: a review of the code (model), and confirmed in the simulator.
- Showed as: An erased vertex and its edge returned after `force-leader`, in two ways. The source's shard had lost the delete of the
  out half; or the vertex's shard had lost the in half, and the vertex was erased before the repair.
- Cause: The repair always copied the out half.
- Fix: If the target's shard has lost nothing since the last repair, only a delete can have removed the in half, so the source repeats it.
  It may have been an erasure, so it is logged as one. A put that changes nothing must survive that, and so gets a new version while the repair is pending.
  An overridden shard starts no delete of in edges while a source answers that its repair is pending.
- Limits: If both shards were overridden, a lost put and a lost delete leave the same halves, and the edge returns. A source that is down
  does not block the delete, as with undelivered mirrors, and restores its edge later.
- Test: `DeletionOverrideTest`.
- Cost: Those deletes wait for one scan of the other shards.
