# After all nodes restarted, a retry older than the window overwrote a later write

- Found by: core tester (model).
- How it showed: A retry whose `first_attempt_time_ms` was older than the window was applied after a downtime of all nodes.
- Cause: `checkRetryAge` used expiry time, which ignores the downtime for 10 minutes.
- Fix: Retries are aged by cluster time without the forward steps of the running process. Plain cluster time failed `ClockErrorTest`:
  nodes step at different moments, and a leader then refused new writes that a coordinator had stamped.
- Test: `RequestIdReuseTest.retryOlderThanTheWindowIsRefusedAfterAllNodesWereDown`.
- Cost: A restart of all nodes with clocks that are ahead looks like downtime, so writes that were stamped before it are refused.
