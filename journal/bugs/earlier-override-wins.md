# The earlier of two overrides can win

- Found by: independent tester of the known issues (model).
- Showed as: The first survivor returned with its disk and erased the writes after the second override.
- Cause: Independent epochs are ordered by node id.
- Fix: Partial: `OverrideSurvey` asks every reachable node for its highest term, so one node that saw the first override orders
  them. Otherwise open. Without a message between them, "A, then B" and "B, then A" leave the same states apart from wall clocks,
  and need opposite winners.
  An epoch has 15 bits in bookmarks and metadata versions, so it cannot hold a time, and a wrong clock would then decide which
  writes are erased.
- Test: `OverridePreconditionTest`, as an expected failure.
