# An aggregate failed on an edge that `exclude_start` removes

- Found by: independent query tester (model).
- Showed as: `INVALID_ARGUMENT` instead of the sum.
- Cause: The shard threw before the coordinator removed the edge.
- Fix: A partial aggregate carries the error, and only merging it throws.
- Test: `QueryBoundaryTest`.
