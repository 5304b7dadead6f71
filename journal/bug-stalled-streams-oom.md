# Stalled subscribers of a large change exhausted the heap

- Found by: independent stress tester (model).
- Showed as: `OutOfMemoryError` with 3,000 stalled HTTP streams and one change of 2.2 MB.
- Cause: Stream batches were not charged to the budget for unread responses.
- Fix: `StreamReservation` charges each batch above 64 KiB until it is sent. Without budget the stream ends with `OVERLOADED`, and resumes from its token. Smaller batches are bounded by `stream.subscriptions.max`.
- Test: `UnreadResponsesIT`.
