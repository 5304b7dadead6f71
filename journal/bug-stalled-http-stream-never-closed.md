# Stalled HTTP streams held the budget for unread responses indefinitely

- Found by: independent consumer tester (model).
- Showed as: 150 stalled subscribers of 2 MB changes made another client's reads fail with `OVERLOADED`, also after six idle timeouts.
- Cause: The timeout applied only to responses that `HttpConnection` wrote itself.
- Fix: It also applies to an unwritable channel, which holds above 64 KiB. Smaller batches use no budget, so their slow consumers stay connected.
- Test: `ConnectionLimitsIT.httpStreamWhoseLargeBatchIsNotReadTimesOut`.
