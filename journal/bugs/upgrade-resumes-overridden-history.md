# After an upgrade, the first of two overrides by 0.2.0 resumed

- Found by: independent override tester (model).
- Showed as: While the second survivor was down, a leader read returned a replaced value, and an acknowledged write was lost later.
- Cause: 0.2.0 took the next epoch with the node's residue, such as 1 and then 6. `HistoryEpochs.areConcurrent` took any two epochs of one
  generation for unconnected overrides, so the replicas of epoch 1 ignored the notice of epoch 6.
- Fix: An override now sets bit 22 of its term. Two histories without that bit are ordered by epoch, as in 0.2.0.
- Cost: An overridden shard has 2^22 terms per history. Of two unconnected overrides by 0.2.0, a notice of the higher epoch stops the lower one.
- Test: `OverrideTest.noticeStopsTheFirstOfTwoOverridesByAnEarlierRelease`.
