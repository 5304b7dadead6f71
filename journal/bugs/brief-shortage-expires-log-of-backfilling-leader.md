# A shortage of 15 s on a backfilling leader expired the log

- Found by: independent retention tester (model).
- Showed as: 356 of 1,820 changes expired on all replicas, although the log fitted on every disk.
- Cause: [An earlier fix](backfilling-leader-expires-log-that-fits.md) combined 10 minutes above the automatic limit with one sample of the backfill's pause.
- Fix: `BackfillPause` requires 10 minutes of pause. Time without a pause is subtracted. A reset was rejected by reasoning: each checkpoint could cause one.
- Test: `BackfillingLeaderTest.briefShortageExpiresNoChange`.
- Cost: A backfill that does not fit ends up to 10 minutes later. Until then that leader applies no automatic limit.
