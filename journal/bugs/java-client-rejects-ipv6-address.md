# The Java client could not use IPv6 addresses or host names with "_"

- Found by: independent client tester (model).
- How it showed: One node that advertised `[::1]:PORT` made writes hang past their timeout.
- Cause: gRPC's DNS resolver throws for such targets, inside a task of the client's loop.
- Fix: `HostResolver` resolves them, and reports an invalid address as `UNAVAILABLE`. Python's gRPC has another resolver.
- Test: `ClientLivenessTest`.
- Cost: None.
