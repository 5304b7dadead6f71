# A pause under 2 s still ran an abandoned group reset

- Found by: independent deletion tester (model).
- Showed as: A reset that had timed out skipped 50 later changes.
- Cause: Only longer pauses counted as a stall, and the client's disconnect was read after the request.
- Fix: A command without a precondition waits for two more polls of the sockets, and is refused if its client has closed.
- Test: `EarlyDeletionTest`.
- Cost: An HTTP client must not half-close before the response to such a command.
