# A Cypher follower read did not report its lag

- Found by: an independent tester (model).
- Showed as: the response of a node that had been cut off for 5 s equalled that of a current one.
- Cause: the `shards` of the native responses were discarded.
- Fix: `ReadClient` keeps the highest `lag_ms`. HTTP returns it as a field. Bolt returns it in the summary's metadata, and as a notification, because only the Python driver exposes that metadata.
- Test: `followerReadReportsItsLag` in `CypherIT` and `JavaDriverIT`.
