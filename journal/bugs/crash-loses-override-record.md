# A crash just after `force-leader` let the repair restore an erased vertex

- Found by: a review of the code (model), and confirmed in the simulator.
- Showed as: The survivor crashed when the command had replied. The repair then restored an edge whose erasure it had lost, and its target vertex.
- Cause: The command's handler logged `override/tracked-epoch` after its reply, and only in the override's own term. Without that record,
  the repair [repeats no lost delete](repair-recreates-erased-vertex.md).
- Fix: The first leader of an epoch logs the record in the same entry as the start of its term. `mirror/terms` names the previous leader's epoch,
  also in the released formats, so a history that an earlier release has led gets no record.
- Rejected: Replying after the record. A crash between the override and the record would still lose it.
- Test: `DeletionOverrideTest.repairRepeatsALostDeleteIfTheSurvivorCrashesAfterItsOverride`. The test of an earlier release now removes the record and restarts the node.
