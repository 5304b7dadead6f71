# A deletion's wait for an outbox had no bound

- Found by: a review of the code (model).
- Showed as: While a source shard answered but could not deliver its outbox, a wait continued after its request's deadline. Each retry added another, with a copy of the request.
- Cause: `InboundFlush` extended a wait for as long as the source had a backlog.
- Fix: A wait ends within 1 s after its deadline. The deletion is then not evaluated, and an erasure logs the bounds of its other sources.
- Test: `ConcurrentOverrideTest.flushOfAnOutboxThatIsRefusedEndsAfterItsDeadline`.
