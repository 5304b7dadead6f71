# Stalled HTTP streams held the budget for unread responses indefinitely

- Found by: independent consumer tester (model).
- Showed as: 150 stalled subscribers of 2 MB changes made another client's reads fail with `OVERLOADED`, also after six idle timeouts.
- Cause: The timeout applied only to responses that `HttpConnection` wrote itself.
- First attempt: The timeout also applied to an unwritable channel. That missed batches below 64 KiB. It also closed slow readers,
  because a full socket accepts output only after a third of its buffer is sent.
- Fix: The timeout applies to any output that the socket has not accepted, and counts from the kernel's last transmission (`TCP_INFO`).
  Without epoll, only accepted output counts as progress. Reads that are too small to reopen the client's TCP window remain invisible.
- Test: The three `httpStream` tests of `ConnectionLimitsIT`.
