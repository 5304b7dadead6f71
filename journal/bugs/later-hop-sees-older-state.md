# A later hop of a leader read missed a write that an earlier hop saw

- Found by: documentation reviewer (model).
- Showed as: One path with versions 4 and then 2 of the same edge, after the leader was cut off in mid-read.
- Cause: Every replica had to cover only the writes that were saved before the request.
- Fix: `ObservedIndexes` keeps the newest applied index that the request has seen per shard. The coordinator discards an older answer, and a call to a shard waits up to 20 ms for that index before it goes to the leader.
- Test: `ChangingEdgeQueryTest`.
- Cost: A hop that changes from the leader to a follower can need another attempt. Two fields between nodes.
