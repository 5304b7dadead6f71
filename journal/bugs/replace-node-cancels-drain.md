# `replace-node` with the same id cancelled a drain

- Found by: developer (model), from a lead, on real processes.
- Showed as: After `admin drain` and `admin replace-node` of node 4, `status` no longer listed it as draining, so it could receive replicas.
- Cause: The update replaced the node's whole entry in the map by the node's own description.
- Fix: It keeps `draining`. `admin drain --cancel` ends the drain.
- Test: `MovePlannerTest.updateOfANodesAddressesKeepsItsDrain`.
