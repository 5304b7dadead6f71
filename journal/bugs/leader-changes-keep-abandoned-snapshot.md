# Repeated changes of leader kept an abandoned snapshot

- Found by: independent tester of the repair (model).
- Showed as: With a 3 s pause of one node per lease, retention and erasure stopped, in 2 of 2 runs.
- Cause: Each new or resumed leader granted another lease.
- Fix: A pin ends after two leases without a renewal, counting only time with a leader.
- Test: `StreamPinTest.repeatedPausesDoNotKeepAnAbandonedSnapshot`.
