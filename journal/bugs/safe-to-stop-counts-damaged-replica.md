# `safe-to-stop` and moves counted a replica with known damage

- Found by: developer (model), from a lead, and independent membership tester (model), on real processes.
- Showed as: "Safe to stop." while another replica still had 11 to 14 damaged segments. After that stop and one more disk loss, a token within retention got `TOKEN_EXPIRED`. In the simulator, a damaged destination of a move also became a voter.
- Cause: `QuorumProbe` and `HistoryCheck` compared only the log's first index with the retention floor.
- Fix: Both also require that no segment with a retained entry is marked as damaged.
- Test: `SafeToStopTest.replicaWithADamagedSegmentCountsOnlyAfterItsRepair`, `MoveFailureTest.destinationWithADamagedSegmentVotesOnlyAfterItsRepair`.
- Cost: If no peer can replace the segment, as with one replica, `safe-to-stop` can refuse every node until the segment expires.
- Limit: Damage counts only once a read or the scrub has found it.
