# A fifth consumer evicted a snapshot that another was still handling

- Found by: independent client tester (model).
- Showed as: `TOKEN_EXPIRED` after a move, 7 s after the start of the snapshot.
- Cause: A pin is inactive from the end of its transmission to the next renewal by the client. Later consumers did not share an inactive view, and the fifth view evicted it.
- Fix: With four views, a following consumer shares a recent one. Only an export or backup, which needs a current view, still evicts; the reference states that limit.
- Test: `StreamPinTest.laterConsumersDoNotEvictASnapshotThatWasSentCompletely`.
