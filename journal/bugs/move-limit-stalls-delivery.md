# A one-way partition stalled delivery for 3 s

- Found by: the fault runs on six machines, with 3,211 ms. Traced by a developer (model).
- Symptom: Single cuts did not show it. Six cuts of a rack, 14 s apart, in either direction and with or without the client links, gave at most 672 ms.
  After six cuts of 0.6 s that were 3 s apart, two of three cuts of 5 s stalled delivery for 2,736 ms, while writes took at most 221 ms.
  These runs had six local nodes, 12 shards, 30 consumers and 300 payments/s, and nftables dropped the packets.
- Cause: The cut-off node named other replicas in time, but the clients limit how often they follow that advice, and the interval doubles up to 32 s.
  The limit is meant for a cluster whose nodes are all slow. It also kept a consumer on a node that delivers nothing, until `stream.lag.max` ended the stream.
  The original run has no record of its moves, so that it had this cause is an inference.
- Fix: The heartbeat sets `isolated` if the node reaches no majority of the shard. Both clients limit such moves separately, to one a second.
  Before, a node named unreachable replicas only if all others were unreachable, so two of five replicas in a cut-off rack named none.
- Rejected: Ending the stream at once would interrupt plain gRPC and HTTP consumers at each short cut. A client cannot tell a stalled replica from an idle shard by itself.
- Result: The same nine cuts gave at most 524 ms, and no stream ended with an error, against 19 before. Each build ran once.
- Tests: `MoveLimiterTest.earlierMovesDoNotKeepASubscriptionOnAnIsolatedNode`, its counterpart in `test_pacing.py`, and
  `StreamFailureTest.isolatedNodeNamesOthersWithinHalfASecond` and `twoOfFiveReplicasNameTheUnreachableMajority`.
