# Uncommitted changes of other requests caused a final `LIMIT_EXCEEDED`

- Found by: independent tester (model), by reading the code.
- Showed as: 30 puts with `if_within` were refused for good while 3 MB of their source's edges were uncommitted, and succeeded after the commit.
- Cause: Each limit charges all pending changes of its source to the request's read limit.
- Fix: `PendingGraph` counts the share of earlier requests separately. If only that exceeds the limit, nothing is logged and the coordinator retries.
- Test: `WindowLimitTest.pendingChangesOfOtherRequestsCauseNoFinalRefusal`.
