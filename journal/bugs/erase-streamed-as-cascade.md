# An erased edge was streamed with its properties

- Found by: independent query tester (model).
- Showed as: `CASCADE` and `before` for an edge that an erasure and a later deletion shared.
- Cause: The deletion that reached an edge first decided its cause.
- Fix: The evaluator gives the cause `ERASURE` to every delete of an edge that a running erasure of its shard covers. Deletions in different shards have no order.
- Second case, found by an independent history tester (model): The source's shard evaluates the delete of an in edge, and does not know the
  target's erasures. `DeletionTask` now sends the cause `ERASURE` for each in half that one of them covers.
- Test: `ErasureCoverageTest`.
