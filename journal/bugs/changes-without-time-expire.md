# Changes that a leader logged right after its start expired at once

- Found by: the simulator's check that each expiry was due, in 1 of 400 seeds with `--focus DISK_DAMAGE`.
- Showed as: Saved changes left the stream after 0.2 s, with a retention of 24 hours.
- Cause: Until it had cluster time, a leader gave new entries the time of the previous one. In a shard without writes that is 1970.
  Only the writes of clients waited for the clock; the in halves of edges did not.
- Fix: A leader admits no work until a peer has answered a clock sample, or the node has stopped waiting for one.
- Test: `SnapshotClockTest`.
- Cost: After a start, other work also waits for one clock sample, or about 1 s if no peer answers.
