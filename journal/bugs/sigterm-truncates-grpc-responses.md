# A stopping node truncated gRPC responses on a slow link

- Found by: independent tester of the operator's tools (model).
- Showed as: After SIGTERM, an 8 MB response at 100 Mbit/s ended with a reset, in 9 of 9 runs.
- Cause: The node exited once the kernel had the bytes. The client's next window update reached a closed socket, and the kernel discarded the rest.
- Fix: `LingeringClose` ends only the output of each gRPC connection, and the node waits until the client has closed it. A second tester (model) showed that small responses, which no budget counts, were dropped while they waited for flow control (169 of 200). The node now waits for all open unary calls.
- Test: `ShutdownIT.stoppingNodeSendsAllGrpcResponsesOverASlowLink`.
- Cost: A connected client that is paused or unreachable delays the exit up to `node.shutdown_timeout`.
