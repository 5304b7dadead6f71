# A damaged segment with an expired start was never repaired

- Found by: the simulator's check of the segments after a scrub, in 1 of 400 seeds with `--focus DISK_DAMAGE`.
- Showed as: Each scrub reported the same segment, so its retained changes had one copy fewer until they expired.
- Cause: A replacement needs all entries of the segment. The peers had sealed theirs at other indexes, and deleted the expired ones.
- Fix: If a snapshot covers the segment and a peer holds the log from the floor on, the replica deletes the segment and backfills.
- Test: `PartlyExpiredSegmentTest`.
- Cost: None.
