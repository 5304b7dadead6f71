# A paused node ran abandoned admin calls

**Found by** an independent tester (model). `set_edge_ttl` and `reset_group` timed out at a paused node. It ran them 25 s later, which undid a later TTL,
deleted 100 live edges and skipped 301 changes.

**Cause.** These calls have no precondition, and a node cannot see how long a request waited in its socket.

**Fix.** A loop that did not run for over 2 s refuses such calls for 3 s with `UNAVAILABLE` (`Endpoints`). A TTL or retention change also reads the
stored version, then checks that its client still waits, and then compares that version.

A request that the network delays, without its client's disconnect following it, has the same bytes as a new one, so no node can tell them apart.
Both clients and the command line therefore send `raftgraph-deadline-time-ms`, from the cluster time that the node has just reported. Open for HTTP clients that omit it.

**Tests.** `EarlyDeletionTest.abandonedCallOfAPausedNodeDoesNotReplaceALaterTtl`; `delayedCallDoesNotReplaceALaterTtl` is an expected failure.
For the header: `ApiIT.adminCallRunsOnlyBeforeItsDeadline`, `test_liveness.py`, `ClientRoutingTest.unaryCallNamesItsDeadlineInClusterTime`.

**Cost.** Admin calls to a node need a retry for 3 s after a pause. The Java client and the command line retry by themselves
(`ClientRoutingTest.unaryCallThatAStalledNodeRefusesIsRepeated`); without that, commands failed on an overloaded machine.

**Calls without the header.** Requiring it would close the case, but breaks every `curl` and `grpcurl` call of the manual. The argument above covers only a node that
stays silent. Over gRPC, the node now sends a `PING`, and starts the call only if the answer comes within 2 s, because a client's earlier `RST_STREAM` precedes that answer
(`ApiIT.adminCallWithoutADeadlineRunsOnlyIfItsClientAnswersAPing`). That costs such a call one round trip.
HTTP/1.1 has no such exchange, and a proxy that ends HTTP/2 answers in place of the client, so those cases stay open. An unrequested `100 Continue` would make a closed socket reset the connection,
but changes the output of `curl -i`, and was not built.
