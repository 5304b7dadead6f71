# A second override with a lower epoch was never repaired

- Found by: independent override tester (model).
- Showed as: The first survivor was lost, and the second override reached no other node. 10 in halves stayed lost, and an acknowledged
  erasure of their target left all 10 edges.
- Cause: The other shards had recorded the repair of epoch 6, and took the concurrent epoch 1 for repaired because it is lower.
- Fix: A repair covers only its own epoch and earlier generations (`HistoryEpochs.needsRepair`). That decides when a pass starts, whether a
  delete waits for it, and whether a step expects different halves. Plain inequality would repeat a pass on a leader with stale routing.
- Test: `ConcurrentOverrideTest.overrideWithALowerEpochThanALostOneIsRepaired` and `erasureWaitsForTheRepairOfALowerEpoch`.
