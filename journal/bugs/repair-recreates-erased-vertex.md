# The repair of half edges recreated an erased vertex

- Found by: a review of the code (model), and confirmed in the simulator and on a running cluster.
- Showed as: An erased vertex and its edge returned after `force-leader`, in two ways. The source's shard had lost the delete of the
  out half; or the vertex's shard had lost the in half, and the vertex was erased before the repair.
- Cause: The repair always copied the out half.
- Fix: Three attempts were built and removed. An independent erasure tester (model) broke the first and the third. The fix is
  the second and the third, each with its defect corrected.

| Attempt | Why it was removed | Correction |
|---|---|---|
| Delete an out half whose in half is absent in an intact shard (e2556c5a) | It erased saved edges. An earlier repair removes in halves too, and 0.2.0 acknowledged new puts of such edges as `UNCHANGED` | None |
| The same, only if the target vertex is absent (2d992e98) | Such a put of 0.2.0 would still be lost | It applies only after an override by this release, which records `UNCHANGED` puts in at most 4,096 system values. The attempt reported them as `UPDATED` |
| An overridden shard starts no delete of in edges until its sources have repaired it (e2556c5a) | A repair can wait for a third shard, which then blocked unrelated deletes | A pass that fails is bisected, and each part ends alone |

- Cost: In an overridden shard, deletes of in edges wait for one scan of each other shard. That scan waits for a delete that was already
  running on a vertex with a mismatched edge, and so for any shard that this delete needs. A repeated delete has the cause `ERASURE`,
  also if the lost one was a `CASCADE`.
- No complete fix: A survivor that lacks the delete has the same state as one in an execution without it. While the target's shard is unreachable, it must serve
  the edge in the second (P5), so it does in the first.
- Open: The edge also stays if its target vertex exists, after `delete_edge`, `delete_edges` or a new put of the vertex. Once retention has passed the
  delete, the target's state equals that after an earlier repair removed the in half of a saved edge, which must be restored. Only a tombstone
  per deleted edge would separate them. It would have to outlive any stopped replica, so deletes would never free their space.
  The edge stays too if the target's shard was overridden and is not yet repaired, or if its version collides with a recorded put.
- Test: `DeletionOverrideTest`, with an expected failure for the open case.
