# One write without changes blocked a loop for minutes

- Found by: independent stress tester (model).
- Showed as: 10,000 identical puts on a vertex of 1 MiB stopped the other shards of its loop.
- Cause: Only changes counted towards the limit of a request.
- Fix: A request may read 64 MiB in one shard. The check precedes each mutation, so a single mutation always runs.
- Test: `RequestWorkTest`.
- Cost: A new limit, and the rejection code 9 in the log.
