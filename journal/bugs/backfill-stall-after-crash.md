# A crash after a snapshot copy slowed the backfill

- Found by: independent repair tester (model).
- Cause: A segment's size was computed from the offsets of two replicas, and recovery had restarted one at 0. Each request was charged the difference.
- Fix: Only the source's offsets are used.
- Test: `RepairProgressTest`.
- Remains: such a replica cuts its later segments at other entries than its peers. Transfers name entries, so that is harmless.
