# A fenced write was reported as `OUTCOME_UNKNOWN`

- Found by: developer (model), from a failure of `ImportExportIT.lateBatchOfAnInterruptedImportIsFenced` under load.
- Shown by: a superseded import advised `--resume`, which would have fenced the run that had replaced it.
- Cause: the coordinating node and both clients let an unanswered attempt outrank `FENCED`. But a leader sends that code only if it has no outcome for the request, and only after a commit, and it fences every later attempt too.
- Fix: `FENCED` is a final rejection in all three.
- Test: `WriterFenceTest`, `ClientRetryTest.reportsNotAppliedOnlyIfNoAttemptCanHaveApplied` and `test_values.py`.
