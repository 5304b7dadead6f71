# A fenced node refused a valid bookmark with a final error

- Found by: a random recovery script on real processes.
- Showed as: `INVALID_ARGUMENT` for a new bookmark, from a lost node that had returned with its disk.
- Cause: Only its replicas had stopped, so it still validated requests against its old plan.
- Fix: A fenced node answers `UNAVAILABLE` to every unary request except `Status`. The script then hit the time before the first notice, so a node that knows no leader also answers `UNAVAILABLE` to an unknown bookmark.
- Test: `FenceTest.lostMajorityThatReturnsServesNothingAndKeepsItsLogs`.
