# One write's short timeout disabled the request id check of other writes

- Found by: independent tester (model).
- How it showed: With one node down and another paused for 0.3 s, 23 of 30 reused ids were applied while another client used `timeout_ms` 200.
- Cause: The first write to reach its own threshold marked the home shard as silent for all writes of its loop.
- Fix: Writes share only the times of pings and probes. Each compares the silence with its own threshold.
- Test: `RequestIdReuseTest.shortTimeoutOfAnotherWriteSkipsNoClaim`.
- Cost: In the first 0.6 s of an outage each write waits for its own threshold. Later writes skip at once, as before; the manual now gives that lower bound.
