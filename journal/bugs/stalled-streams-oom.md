# Stalled subscribers of a large change exhausted the heap

- Found by: independent stress tester (model).
- Showed as: `OutOfMemoryError` with 3,000 stalled HTTP streams and one change of 2.2 MB.
- Cause: Stream batches were not charged to the budget for unread responses.
- Fix: `StreamReservation` charges each batch above 64 KiB until it is sent. Without budget the stream ends with `OVERLOADED`, and resumes from its token. Smaller batches are bounded by `stream.subscriptions.max`.
- Test: `UnreadResponsesIT`.
- Smaller batches do not exhaust the heap: a node with 5,000 stalled HTTP streams had 61 MB of live objects. Their lines wait outside the heap, and the process grew by
  66 KiB per stream for changes of 60 KB, 177 KiB for small changes, and 358 KiB for escaped text. They stay uncharged, because a few thousand would use up the budget of all reads.
