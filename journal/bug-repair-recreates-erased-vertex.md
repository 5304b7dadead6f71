# The repair of half edges can recreate an erased vertex (open)

- Found by: a review of the code (model), and confirmed in the simulator.
- Showed as: An erased vertex and its edge returned after `force-leader`, in two ways. The source's shard had lost the delete of the
  out half; or the vertex's shard had lost the in half, and the vertex was erased before the repair.
- Cause: The repair always copied the out half.
- Fix: Open. Three attempts were built and removed. An independent erasure tester (model) broke the first and the third on a running cluster.

| Attempt | Why it was removed |
|---|---|
| Delete an out half whose in half is absent in an intact shard (e2556c5a) | It erased saved edges. An earlier repair removes in halves too, and 0.2.0 acknowledged new puts of such edges as `UNCHANGED` |
| The same, only if the target vertex is absent (2d992e98) | By reading, such a put of 0.2.0 would still be lost. Losing a saved edge is worse than this bug |
| An overridden shard starts no delete of in edges until its sources have repaired it (e2556c5a) | A repair can wait for a third shard, which then blocked unrelated deletes |

- Test: `DeletionOverrideTest` has both cases as expected failures.
