# One blocked delete stopped all deletes by time window in an intact shard

- Found by: independent override tester (model).
- Showed as: A delete of a vertex's out edges waited for a shard without a majority. After an override of another shard, every
  `delete_edges` of in edges with a time window got `UNAVAILABLE` in that vertex's shard.
- Cause: Three rules were too wide. The first came with the [wait for timestamps](time-window-uses-lost-timestamp.md).

  | Rule | Now limited to |
  |---|---|
  | A time window waited for the whole shard's repair | Vertices with an in half of a selected label from an unrepaired source |
  | The repair waited for any running delete of an endpoint | Deletes that select the edge's direction and label |
  | That wait [deferred new deletes](deletes-starve-repair.md) of the vertex, every second anew | Waits for a delete that needs no blocked shard |

- Cost: During the repair, a request with a time window reads up to 65,536 in halves, and waits if it has more.
- Limit: A blocked delete with the direction and label of a mismatched edge can still delay the repair, and so the deletes that wait for it.
  Rewriting that edge would hide it from the delete. This has an expected failure.
- Test: `BlockedRepairTest` (`blocked…`).
