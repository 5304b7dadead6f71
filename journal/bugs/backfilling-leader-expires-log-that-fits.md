# A leader with a slow backfill expired a log that fitted on its disk

- Found by: independent retention tester (model), once, with accelerated clocks.
- Showed as: 682 of 1,800 changes expired at one small put.
- Cause: [An earlier fix](backfill-leaves-no-space-for-writes.md) took 10 minutes above the automatic limit for a backfill that cannot finish.
- Fix: The backfill must also be waiting for space.
- Test: `RepairProgressTest.leaderWhoseBackfillIsSlowButFitsExpiresNoChange`.
