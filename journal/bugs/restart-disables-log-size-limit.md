# A rolling restart disabled the automatic size limit for 10 minutes

- Found by: independent retention tester (model).
- Showed as: The logs filled disks of 2 GiB in 75 s, and puts got `STORAGE_FULL`.
- Cause: [An earlier fix](restart-during-brief-shortage-expires-tokens.md) took any log above its target for a shortage. At the limit that is the normal state, because expired segments await deletion.
- Fix: If the spare space is at least half of the log, the limit returns once the log has used a quarter of that space.
- Test: `AutoSizeLimitTest.logThatIsOpenedJustAboveItsLimitDoesNotFillTheDisk`.
