# `add-node` and `rebalance` waited for any node that was down

- Found by: independent tester of the known issues (model).
- Showed as: Both timed out although their moves were complete.
- Cause: `rebalancing` stays set until such a node returns, and the commands waited for that flag.
- Fix: The map names the awaited nodes once no move is left. The commands return with a warning, unless an added node is among
  them.
- Test: `ClusterLifecycleIT`.
