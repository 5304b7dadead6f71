# A client avoided the node that answered its first read

- Found by: `ClientRoutingTest`, which had then been given retries.
- Showed as: 100 follower reads of a new client reached only two of three replicas.
- Cause: The first read loads classes and connects. Its latency was capped by the median, but that starts at 10 ms and the same
  sample raised it to 15 ms, so the node's score stayed above twice the best one until probes had corrected it.
- Fix: A node's score follows the current median until its third answer.
- Test: `ReadLatencyTest`, and `ClientRoutingTest` without the retries.
- Cost: A slow node gets two more reads before a new client avoids it.
