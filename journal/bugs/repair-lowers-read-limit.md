# A pending repair lowered the read limit of deletes

- Found by: a review of the code (model).
- Showed as: A request of 60 deletes by time window, which is within the limit, got `READS_TOO_LARGE` during a repair.
- Cause: The two checks for in halves from unrepaired shards counted toward the request's limit, so each list counted up to three times.
- Fix: They have their own limit. Beyond it, the request waits for the repair and logs no rejection.
- Cost: During a repair, one request can read three times the limit.
- Test: `RequestWorkTest.pendingRepairDoesNotLowerTheReadLimit`.
