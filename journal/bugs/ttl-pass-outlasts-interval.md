# The manual omitted the duration of a TTL pass

- Found by: independent lifecycle tester (model).
- Showed as: With ten TTLs and 625,000 vertices in a shard, edges with a TTL of 5 s stayed readable for 67 s.
- Cause: A pass takes one step per vertex and TTL, and is throttled to 512 steps per 5 ms.
- Fix: The manual states the duration. The throttle stays: it bounds the share of a loop that expiry takes, and a faster pass needs an index by timestamp.
- Test: None; no behavior changed.
