# Cypher took the time from one node's wall clock

- Found by: two independent testers (models).
- Showed as: through a node whose clock was an hour behind, `MERGE … RETURN p` stored an edge an hour old, and its TTL deleted it a second later. `timestamp()` was wrong on that node too.
- Cause: the session gave the transaction the system clock. Reading a new edge's timestamp fixes it, so that the commit no longer chooses it.
- Fix: transactions read cluster time. Until a majority of the nodes has taken part in it, a statement that writes or reads the time gets a transient error.
- Test: `ArchitectureTest.cypherReadsNoWallClock`, `RefusalTest.statementThatNeedsTheTimeIsRefusedUntilTheClusterHasSuppliedIt`.
- Cost: the current time has milliseconds instead of microseconds. A node that restarts without a majority refuses temporal functions.
