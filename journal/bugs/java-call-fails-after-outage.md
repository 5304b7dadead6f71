# `getStatus` went on failing after an outage

- Found by: independent client tester (model).
- How it showed: For up to 23 s after all nodes were back.
- Cause: A channel in gRPC's backoff, which grows to 2 minutes, fails calls at once.
- Fix: A unary call first gives the failed channels a new connection attempt, at most every 100 ms.
- Test: `ClientLivenessTest.callSucceedsAsSoonAsANodeIsBack`.
- Cost: None.
