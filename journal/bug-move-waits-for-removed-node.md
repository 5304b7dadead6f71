# A move waits for a node that was removed (open)

- Found by: the random runs of the simulator, with seeds 212291 and 214171 of release 0.3.0.
- Showed as: A node that had been removed and stopped was a learner some seconds later, and stayed one for 60 s. The shards kept three voters.
- Cause: Not traced. The simulator's own retry of `add_node` may have added the node again.
- Fix: Not attempted.
- Test: `FailingSeedsTest`, as an expected failure.
