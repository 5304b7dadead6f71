# `delete_edges` selected edges by the timestamps of lost writes

- Found by: a review of the code (model), and confirmed in the simulator.
- Showed as: An override of the source's shard lost the change of a timestamp from 1000 to 2000. Before the repair, a delete of the target's in edges at 2000
  deleted the edge, and one at 1000 left it.
- Cause: The deletion selects by the in half, and then deletes any older out half.
- Fix: A delete of in edges with `from_ms` or `to_ms` waits until its shard has repaired each overridden source that answers its flush.
- Cost: Such deletes wait for one scan of their shard after an override, [if their vertex has an in half from that source](blocked-repair-blocks-unrelated-deletes.md).
- Limit: A delete that starts before the override, or while the source does not answer, selects by the last timestamps that its shard received.
  Waiting would block it although no selected edge may need that source. `BlockedRepairTest` has the second case as an expected failure.
- Test: `DeletionOverrideTest.timeWindowIgnoresTheTimestampOfALostPut` and `timeWindowSelectsTheTimestampOfTheSurvivingPut`.
