# Overlapping deletes starved the repair of half edges

- Found by: a review of the code (model), and confirmed in the simulator.
- Showed as: A client started a `delete_edges` of another label on one vertex every 10 ms. An edge of that vertex still lacked its lost in half 20 s after the override.
- Cause: The repair rewrites no edge while an endpoint has a running delete, and one was always running. All deletes of in edges in the overridden shard wait for that repair.
- Fix: A leader that finds such a delete defers new ones of that vertex for 3 s, and the page is repeated after 1 s.
- Rejected: Ignoring the deletes that do not select the edge. Deletes of the same label with another time window would still overlap, and the halves' timestamps may differ.
- Cost: While a delete of a vertex with a mismatched edge waits for a failed shard, that vertex's other deletes get `UNAVAILABLE`.
- Test: `DeletionOverrideTest.overlappingDeletesOfTheSourceDoNotStarveTheRepair`, the same for the target, and `overlappingDeletesOfInEdgesDoNotStarveTheRepair`.
