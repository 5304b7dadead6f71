# An erased edge was streamed with its properties

- Found by: independent query tester (model).
- Showed as: `CASCADE` and `before` for an edge that an erasure and a later deletion shared.
- Cause: The deletion that reached an edge first decided its cause.
- Fix: The evaluator gives the cause `ERASURE` to every delete of an edge that a running erasure of its shard covers. Deletions in different shards have no order.
- Test: `ErasureCoverageTest`.
