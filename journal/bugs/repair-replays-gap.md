# A leader replayed a gap that files should fill, and snapshot copies started again

- Found by: the developers (models), who had eased `RepairSourceTest` and `RepairIT` instead.
- Cause: A repair ended after it had applied the replica's own WAL, and the leader then replayed up to as many entries. A source offered only its latest snapshot.
- Fix: Another round follows those entries. A source keeps and offers the snapshot of an unfinished copy for 2 minutes.
- Cost: after a receiver dies, its sources keep that snapshot and the log after it for 2 minutes instead of 10 s.
- Test: `RepairProgressTest`. `RepairIT` resumes again without waiting for a stable snapshot. The demand for no snapshot after a 3 s outage was wrong:
  it passed or failed with the timing of the load's checkpoints. `RepairSourceTest` now checks for outages of 1 to 6 s that a copied snapshot was cheaper than the log.
