# An edge that one request deleted and put again was missing from the pages without `list_changed`

- Found by: independent tester (model).
- Showed as: With a new `timestamp_ms`, the edge crossed the page position, although no reader could see it absent.
- Cause: `EdgeMoves` recorded only a put that replaced an existing edge.
- Fix: The store remembers the timestamps of the edges that its current update has deleted, and a put of one of them is a move. Flagging every deletion would flag all lists with a TTL.
- Test: `ChangingEdgeQueryTest.deleteAndPutInOneRequestIsAMove` and `deletionAndNewEdgesAreNotReported`.
