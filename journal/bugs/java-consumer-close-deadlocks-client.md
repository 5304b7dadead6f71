# Closing a Java consumer on the I/O thread deadlocked the client

- Found by: independent client tester (model).
- How it showed: `second.close()` in a completion callback of another consumer stopped all requests.
- Cause: `close` waited for a task of the thread that it ran on.
- Fix: On that thread it only starts the stop.
- Test: `ClientLivenessTest.consumerCanBeClosedOnTheIoThread`.
- Cost: None.
