# A resumed import skipped the rows that a rebuild had lost

- Found by: independent tester (model).
- Shown by: after `admin force-leader`, `import --resume` reported 6,000 created rows while 4,026 were stored.
- Cause: the progress file named the history id, which a recovery plan does not change. A running import and a full restore compared nothing.
- Fix: the progress file has the plan's id, outside the fingerprint so that the new run still fences the old one. With another id, `--resume` starts at the first row. A refusal, which was tried first, also refused the valid files of 0.4.0 in any cluster that was ever rebuilt. `HistoryCheck` compares the bookmark of every response of an import or restore. A restore that is marked complete is not confirmed in a rebuilt cluster.
- Test: `ProgressFileTest.resumeAfterARecoveryPlanStartsAtTheFirstRowOfTheSameBatch`, `HistoryCheckTest`.
- Cost: the import starts at its first row again. Repeating a restore that was completed after a rebuild fails, although it writes nothing either way.
