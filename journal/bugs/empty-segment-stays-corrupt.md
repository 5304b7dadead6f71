# An empty segment with a damaged header stayed corrupt

- Found by: the simulator (seed 20).
- Showed as: The scrub reported the same file of an idle shard in every pass. Nothing was lost.
- Cause: A damaged active segment is sealed before it is replaced, and sealing skipped an empty one.
- Fix: Sealing writes such a file again.
- Test: `SegmentLogTest.sealingReplacesAnEmptySegmentWithADamagedHeader`.
