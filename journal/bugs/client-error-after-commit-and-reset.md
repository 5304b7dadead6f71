# A `RESET` turned a committed statement into a client error

- Found by: an independent tester (model).
- Showed as: closing a JavaScript session with unread rows gave `Neo.ClientError.Request.Invalid` or `IGNORED`, and the write was stored.
- Cause: `RESET` discarded the result together with the knowledge that it was committed, and made the session ignore a queued `PULL`.
- Fix: a fetch of a committed result is never ignored. After a `RESET`, a late `DISCARD` gets the summary, and a late `PULL` a `DatabaseError`. An unreported failure, such as that of committed batches, answers either.
- Test: `BoltSessionTest.fetchAfterAResetStillReportsTheCommit`, `fetchAfterAResetStillReportsAppliedBatches` and `resetDoesNotOvertakeThePullOfACommittedStatement`.
