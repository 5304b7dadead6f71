# A move started to a node that had never answered

- Found by: the simulator (seeds 212291 and 214171).
- Showed as: A node that had been removed and stopped was a learner some seconds later, and stayed one. The shards kept three voters.
- Cause: The simulated operator repeated a timed-out `add_node` after the removal, which is valid. The metadata leader counts a node's
  silence from its first ping, so the stopped node was responsive at first, and a drain chose it. Only `node.dead.timeout` undoes such a move.
- Fix: `MembershipController` plans no move until each node has answered, is down, or has been silent for 3 s. Counting the node as
  unresponsive at once was rejected by reasoning: a new leader would report healthy nodes as unreachable to `admin rebalance`.
- Test: `MoveFailureTest.moveStartsOnlyAfterItsDestinationHasAnswered`.
- Cost: Moves start up to 3 s later after such a node is added, or the metadata leader changes.
- Limit: A destination that fails after its move has started still holds it until it returns, is drained or counts as dead.
