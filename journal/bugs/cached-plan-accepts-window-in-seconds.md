# A cached plan accepted a window in seconds or microseconds

- Found by: the author of the index's read path, while reading `PlanCache`.
- Showed as: A `from_ms` or `to_ms` in another unit was refused only until the loop had seen a valid request of the same shape. Then it selected all edges or none, without an error.
- Cause: The cache's key leaves out the windows' values, and a hit checked only their order.
- Fix: A request uses the cache only if its windows are valid under any options of a step.
- Test: `QueryBoundaryTest.windowInAnotherUnitIsRefusedAfterAValidRequestOfTheSameShape`.
