# After all nodes restart, a retry older than the window overwrites a later write

- Found by: core tester (model).
- Cause: `checkRetryAge` uses expiry time, which ignores the downtime for 10 minutes.
- Fix: Open.
- Test: None yet.
