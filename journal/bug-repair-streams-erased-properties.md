# The repair of half edges streamed erased properties

- Found by: independent override tester (model).
- Showed as: An override lost the deletes of 10 in halves whose source vertex was erased in an intact shard. The repair's 10 deletes had the
  cause `WRITE`, and the erased value in `before`.
- Cause: The source logged the delete of the absent out half with the default cause, and the target added its stale half as the before-image.
- Fix: Every delete of an absent out half has the cause `ERASURE`, also in a step of a stepwise delete. The source no longer knows why the half is absent.
- Cost: The repair's delete after a lost put or a lost plain delete has that cause too, and no `before`.
- Open, with an expected failure: If the erased edge is put again before its repair, the put of the in half has the stale values in `before`.
- Test: `DeletionOverrideTest.repairOfALostDeleteOfAnInHalfStreamsNoErasedValue`.
