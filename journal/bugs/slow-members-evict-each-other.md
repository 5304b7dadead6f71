# Working members with a backlog were removed repeatedly

- Found by: independent stream tester (model).
- Showed as: Three members made less progress than one, with 12 removals in 70 s.
- Cause: One batch took a handler longer than the processing timeout, and the next owner got the same batch.
- Fix: Each removal doubles the timeout of the overdue shards until their lag is below the timeout. Smaller batches were rejected: they would slow every fast consumer, and only move the limit.
- Test: `GroupProgressTest.removalDoublesTheTimeoutUntilTheBacklogIsGone`.
- Cost: The first removal still happens. A second blocked owner of the same backlog is removed later.
