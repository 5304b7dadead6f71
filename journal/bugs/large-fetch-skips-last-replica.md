# A large fetch could fail without trying its last replica

- Found by: developer (model), from a tester's lead. Shown only in the simulator, with scripted refusals.
- Showed as: A call got `UNAVAILABLE` from two replicas, although the third would have answered.
- Cause: `LargeFetchQueue` keeps its fast node after that replica has moved, and after a failed fetch. `ShardCalls` counted the attempt on that node as one of the three.
- Fix: `callNodeThenAnyReplica` ignores a first node that holds no replica.
- Test: `ShardCallsTest`.
