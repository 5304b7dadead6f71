# Deletes of already deleted edges blocked a loop

- Found by: independent stream tester (model).
- Showed as: One write of 5,000 `delete_edge` and 5,000 `delete_edges` stopped other shards for 40 s.
- Cause: Looking for a remaining edge passed all pending deletes, which the request's read limit did not count.
- Fix: Each pending edge that is examined counts.
- Test: `RequestWorkTest`.
