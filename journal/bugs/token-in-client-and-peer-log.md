# Tokens reached the client's log and the node's log

- Found by: independent tester (model).
- Showed as: gRPC logged the bytes of a token that ended with a line feed. The peer port logged a hex dump of a plaintext request that was sent to it by mistake.
- Cause: `setToken` validated nothing. `FrameCodec` logged the message of Netty's `NotSslRecordException`, which quotes the input; Bolt logged it at DEBUG.
- Fix: The client strips the token, and refuses other characters than printable ASCII without showing it. Both listeners log only the kind of that failure.
- Test: `ClientRoutingTest.tokenIsStrippedOrRefusedWithoutBeingShown`, `PeerLogTest`.
