# The repair of half edges recreated an erased vertex

- Found by: a review of the code (model), and confirmed in the simulator.
- Showed as: An erased vertex and its edge returned after `force-leader`, in two ways. The source's shard had lost the delete of the
  out half; or the vertex's shard had lost the in half, and the vertex was erased before the repair.
- Cause: The repair always copied the out half.
- Fix: If the target's shard has lost nothing since the last repair, only a `delete_vertex` can have removed the target, so the source deletes the edge.
  It may have been an erasure, so it is logged as one. A put that changes nothing must survive that, and so gets a new version while the repair is pending.
  An overridden shard starts no delete of in edges while a source answers that its repair is pending.
- Limits: If both shards were overridden, a lost put and a lost delete leave the same halves, and the edge returns. A source that is down
  does not block the delete, as with undelivered mirrors, and restores its edge later.
  An edge also returns if its target exists, as after `delete_edges` or a new put of the vertex.
- Wrong guess: The first fix took every absent in half for a client's delete. An independent erasure tester (model) showed that it erased saved
  edges: an earlier repair removes in halves too, and repeating only the deletes of a lost request gave a state of neither history.
- Test: `DeletionOverrideTest`.
- Cost: Those deletes wait for one scan of the other shards.
