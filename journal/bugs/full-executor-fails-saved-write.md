# A full callback executor made saved writes fail

- Found by: independent tester (model).
- Showed as: With a bounded executor, over 1,800 of 2,000 futures failed with `RejectedExecutionException`, although their writes were saved.
- Cause: The client completed the future with the rejection, and dropped the response.
- Fix: A rejected completion runs on the I/O thread, as refusals already did. The failure had run the future's dependent stages there too.
- Test: `ClientMemoryTest.resultThatTheExecutorRejectsStillCompletesItsFuture`.
