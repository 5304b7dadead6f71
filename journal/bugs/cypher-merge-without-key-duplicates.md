# Concurrent Cypher `MERGE`s without a key created duplicates

- Found by: an independent tester (model), by reading the code.
- Showed as: two nodes with the merged properties, or two relationships beside a parallel one with other properties.
- Cause: the new element got a random key, so the commits did not conflict.
- Fix: [keys derived from the pattern](../merge-without-key.md).
- Test: `ConcurrentWriteTest`, in which 12 new cases failed without the fix.
