# A refused delete erased a group's tokens

- Found by: independent stream tester (model).
- Showed as: A member joined during `DeleteGroup`. The delete was refused, and the group started again from its first position.
- Cause: The positions were deleted before the coordinator decided.
- Fix: The coordinator deletes the group first. Deleting the positions only frees space.
- Test: `GroupRaceTest.refusedDeleteKeepsTheTokens`.
- Cost: A shard that is unavailable during the delete keeps one unused token, until a group of that name replaces it.
