# Half edges remained after an override

- Found by: independent tester of the known issues (model).
- Showed as: The endpoints of 20 edges had 0 and 20 halves.
- Cause: Only `verify --repair-edges` reconciled them.
- Fix: Each leader runs that repair when it learns of a new epoch of any shard (`HalfEdgeRepair`).
- Test: `MirrorOverrideTest`, `MirrorFailureIT`.
- Cost: One scan of every shard per override. Each repair is a change in the stream.
