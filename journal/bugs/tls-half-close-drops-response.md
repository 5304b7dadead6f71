# A half-close over TLS dropped the response

- Found by: independent client tester (model).
- How it showed: After `close_notify`, 10 of 10 writes were applied and none was answered.
- Cause: Netty's BoringSSL engine closes both directions when it receives `close_notify`.
- Fix: The HTTP listener uses the JDK's TLS, which follows TLS 1.3 there. TLS 1.2 has no half-close.
- Test: `SecurityIT.responseFollowsTheHalfCloseOfTls`.
- Cost: HTTPS handshakes and records use the JDK's cryptography; not measured. gRPC and peers keep BoringSSL.
