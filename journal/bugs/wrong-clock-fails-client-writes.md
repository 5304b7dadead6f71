# An isolated node's wrong clock failed writes on the majority

**Found by** an independent tester (model). A node restarted without peers and 1 hour behind. Clients took its time, and the other nodes refused their
writes as old retries.

**Cause.** Responses carried the wall time of a node that had stopped waiting for peers.

**Fix.** `cluster_time_ms` is 0 unless a majority of all nodes took part in choosing the time. Clients already ignore 0.

**Tests.** `ClockQuorumTest.isolatedNodeGivesClientsNoTimeAfterARestart`.

**Cost.** A new client of a minority that restarted alone sends no `first_attempt_time_ms`.
