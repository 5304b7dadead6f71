# A stopping node truncated large responses

- Found by: independent client tester (model).
- How it showed: After SIGTERM, an admitted traversal with an 8 MB response got none or a part.
- Cause: `drain` waited for the engine's answers, and then only 20 ms.
- Fix: It also waits until the send budget is unused. A batch stream charges that budget only once it is blocked, so the node then ends those streams and waits until their trailers are written.
- Test: `ShutdownIT`.
- Cost: A client that does not read delays the exit up to `node.shutdown_timeout`.
