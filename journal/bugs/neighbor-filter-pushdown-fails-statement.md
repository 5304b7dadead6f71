# A pushed predicate or large edges exceed the memory of one read

- Found by: an independent tester (model).
- Showed as: `LIMIT 10` made a statement on a hub fail that succeeded without it, and so did 5,000 edges of 10 KB.
- Cause: `ExpansionCursor` had no answer to `LIMIT_EXCEEDED` for a request whose size it had chosen itself.
- Fix: it then leaves the neighbor conditions to the executor, and divides its requests by 8 until they fit.
- Test: `ChangingReadTest`.
- Cost: the refused requests, each of at most 131,072 candidates.
