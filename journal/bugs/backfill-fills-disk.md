# A backfill filled the disk, and puts were refused

- Found by: independent repair tester (model).
- Cause: Quarantined segments were deleted only after the backfill, even expired ones, and the backfill ignored `disk.reserve`.
- Fix: Expired ones are deleted first, and each step reserves its space. The sampled free space was too old for that: one sample period overran the reserve in the test.
- Cost: on a disk that cannot hold the retained log, the backfill waits.
- Test: `RepairProgressTest`.
