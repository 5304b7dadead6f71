# The repair of half edges streamed erased properties

- Found by: independent override tester (model).
- Showed as: An override lost the deletes of 10 in halves whose source vertex was erased in an intact shard. The repair's 10 deletes had the
  cause `WRITE`, and the erased value in `before`.
- Cause: The source logged the delete of the absent out half with the default cause, and the target added its stale half as the before-image.
- Fix: Every delete of an absent out half has the cause `ERASURE`, also in a step of a stepwise delete. The source no longer knows why the half is absent.
- Cost: The repair's delete after a lost put or a lost plain delete has that cause too, and no `before`.
- Second cause: If the erased edge was put again before its repair, its next mirror had the stale values in `before`.
- Second fix: The target compares its half with the mirror's before-image. If the source had no edge, or had other values and the target was overridden,
  the half may be erased. A delete then gets the cause `ERASURE`, and a put follows such a delete, whose version is one lower (`MirrorEvaluator`).
  That also happens after a lost plain update of an in half, because neither shard can tell the two apart.
- Rejected: A put without `before`, or with the source's. A consumer that counts edges or sums a property would be wrong without notice.
- Test: `DeletionOverrideTest`, the three tests named `…StreamsNoErasedValue`. `OverrideChecker` accepts a delete without an out half only directly before such a put.
