# One refusal ended `CALL {} IN TRANSACTIONS` for good

- Found by: a reviewer (model), by reading; an independent tester (model) reproduced it.
- Showed as: beside a backfill, 8 of 8 statements failed part-way with an `OVERLOADED` that could not be retried.
- Cause: reads and commits had separate retry rules, and a commit left every retry to the driver. Cypher's requests also held no admitted bytes, so one native request at the limit displaced all that were queued.
- Fix: one `RetryPolicy` for both. After a committed batch, every transient refusal is retried until the timeout; before it, only `OVERLOADED` of a bulk statement. `RequestBatch` passes the loop's admission control.
- Test: `RefusalTest`. The admission has no test of its own.
- Remaining: such a statement is slow. Beside 200 bulk connections on three busy cores, it committed 5 or 6 batches in 40 s and then timed out. Each batch takes three requests in a row, and each waits up to 2 s in the bulk queue.
- Cost: Cypher's requests now count towards `admission.max_pending_requests` and its size.
