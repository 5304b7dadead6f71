# Queued calls made the Java client flood the nodes with routing requests

- Found by: an engineer (model), in a profile of the scenario `overload`.
- Showed as: an overloaded cluster answered fewer checks than it could, and stayed overloaded after a short disturbance.
- Cause: While any call was 200 ms old, each client fetched the routing table every 10 ms. Those requests bypass admission.
- Fix: One request in 200 ms while the call's node answers others, and none for the timeout of a refused call's retry.
- Test: `ClientRoutingTest.writeThatAResponsiveNodeQueuesCausesFewRoutingRequestsAndStillFindsTheNewLeader`.
