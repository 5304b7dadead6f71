# A Java member acknowledged changes that its failed handler had rolled back

- Found by: independent client tester (model).
- Showed as: 5 of 50 changes were never committed by any member, in 3 of 3 groups.
- Cause: After an exception of the handler, the member still called `flushOutput`, which succeeded with nothing to commit.
- Fix: After such an exception no flush starts, and none that was running counts. The next tester lost changes in 5 of 12 groups with a flush that ended between the rollback and the exception, so a flush now also waits for the running calls.
- Test: `ConsumerGroupIT.unflushedChangesAreDeliveredAgainAfterAHandlerFailure`.
- Cost: After an exception, up to 0.5 s of handled changes repeat, as after a crash. With a handler's own `flushOutput`, one blocked call delays the acknowledgements and moves of all its shards: by 28 s for a call of 30 s.
