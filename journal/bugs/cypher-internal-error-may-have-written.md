# `INTERNAL` from Cypher could follow a write

- Found by: an independent reader of the documents (model).
- Showed as: `error.proto` says that `INTERNAL` ends a request that changes no data, and the Cypher manual said that something may have been written.
- Cause: an unexpected exception had one code, whatever the transaction did.
- Fix: once a transaction has begun a writing statement, it is `OUTCOME_UNKNOWN`.
- Test: none, because no input is known to throw there.
