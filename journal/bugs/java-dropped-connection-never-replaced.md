# The Java client kept writing into a dropped connection

- Found by: independent client tester (model).
- How it showed: After a NAT dropped its flows, every write to one node timed out, for as long as the test ran.
- Cause: A consumer had replaced the shared channel's connection. The batch stream stayed on the old one, while its probes succeeded on the new one.
- Fix: `NodeConnection` watches the channel's state. It reopens a stream whose connection was replaced once that is idle or stalls.
- Test: `ConsumerTimeoutIT.writesLeaveAConnectionThatAConsumerHasReplaced`.
- Cost: A slow call on a replaced connection is retried once.
