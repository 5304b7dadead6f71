# A token with a run stopped the acknowledgements of an earlier Java client

- Found by: independent tester (model), with the client of release 0.3.0 and new nodes.
- Showed as: After `TOKEN_EXPIRED` and a new snapshot, the member only logged `TOKEN_INVALID`, acknowledged nothing more, and hung in `close`. Nodes are upgraded before clients, so every upgrade has such members for a while.
- Cause: The Java client decodes a token before it acknowledges it, and the run was a new field.
- Fix: The run is inside the last field, which earlier clients accept as a cursor. Eight zero bytes, which are no pin id, mark it.
- Test: `ResumeTokenTest.runKeepsTheLayoutThatClientsOfEarlierReleasesDecode`.
