# A running deletion deleted a later put after a switch to a lower epoch

- Found by: developer (model), by reading; confirmed in the simulator.
- Showed as: A `delete_vertex` waited for a third shard. The source's shard went from epoch 3 to the unconnected epoch 2 and acknowledged
  a new edge to that vertex. The deletion resumed and deleted it.
- Cause: Every version of epoch 2 is below a bound from epoch 3. A step's deletion of an "older" out half made the same comparison.
- Fix: `OverrideState.isVersionWithinBound` orders versions only within an epoch and between generations. The repair after a switch uses it too,
  and so rewrites the in halves that the next bound would not cover.
- Rejected: Lowering the bounds of running deletions at the switch. They would no longer cover the halves of the higher epoch.
- Limit: A deletion that spans a switch [can leave the edges that the other history has put](erasure-skips-edges-of-concurrent-history.md).
- Test: `ConcurrentOverrideTest.deletionThatSpansASwitchToALowerEpochKeepsALaterPut`.
