# A restart expired the changes that were logged while the clocks were behind

- Found by: the simulator's check that each expiry was due, in 1 of about 5,000 seeds.
- Showed as: Changes left the stream after 3 s, with a retention of 24 hours.
- Cause: All nodes restarted with clocks a year behind, logged changes with that time, and restarted with correct clocks. Only the
  memory of the replicas recorded that those times were too early.
- Fix: While cluster time is behind the deletion limit, a leader logs that limit. Retention counts no entry as older than it.
  Raising the logged time itself was rejected: outcomes expire by it, so the clients' retries would be refused.
- Test: `EarlyDeletionTest`.
- Cost: One system value. After such an error and a restart, earlier changes stay for up to one more retention time.
