# The loss of one rack during a move stopped the shard

- Found by: independent membership tester (model).
- Showed as: `NO_QUORUM` with two intact replicas in the other racks.
- Cause: The destination voted during its whole backfill, so two of four voters shared a rack.
- Fix: It is promoted only with a confirmation of its history that is under 2 s old. A leaving leader transfers first, a dead
  leaving voter is demoted first, and each step follows the last commit at once. Open: if the leaving node lives, four voters
  exist for one commit. Demoting it first would instead expose the other two racks, and a swap in one entry permits disjoint
  majorities. Only joint consensus closes this window.
- Test: `MoveFailureTest`, with the window as an expected failure.
