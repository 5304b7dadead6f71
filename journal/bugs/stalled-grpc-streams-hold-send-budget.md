# Stalled gRPC consumers held the budget for unread responses indefinitely

- Found by: independent transport tester (model).
- Showed as: Nine connections that stopped reading changes of 1 MB made their node refuse all reads above 4 KiB, still after 100 s.
- Cause: The idle timeout ignores a gRPC connection with open calls.
- Fix: While half of the node's budget is used, a connection that has released none of its share for one idle timeout is closed. A connection with one stalled call among others that progress stays open.
- Regression: A `Batch` stream releases its share only when all is sent, so an independent tester of fixes (model) saw steady readers closed. 1 MiB of output per timeout now counts as progress too (`steadyReadersOfBatchResultsStayConnected`).
- Test: `UnreadResponsesIT.stalledGrpcConnectionsAreClosedIfTheyOverloadTheNode`.
- Cost: Under that pressure, a paused consumer must resume from its token.
