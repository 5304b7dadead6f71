# A node that had missed a plan called a valid bookmark invalid

- Found by: independent recovery tester (model).
- Showed as: A final `INVALID_ARGUMENT` from a node that had just returned with its old disk.
- Cause: The node could not tell a missed plan from another cluster, and guessed from whether it knew any leader.
- Fix: Plan ids come from a narrow range, so the bookmark itself shows that it follows an unknown plan of this cluster. That gets `UNAVAILABLE`.
- Test: `FenceTest.nodesThatHaveMissedAPlanRefuseItsBookmarksWithARetryableError`.
