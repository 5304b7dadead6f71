# Three tests of index routing depended on timing

- Found by: developer (model), on overloaded cores.
- Showed as: With six test processes on one core, `newIndexNodeFirstGetsOnlyCopies` failed in most runs. `checkIsSplitWithoutAnIndexOrWithMostlyUncoveredReads` failed once, and `coveredCheckIsOneRequestToAnIndexNode` in an earlier run.
- Cause: The tests forbade two documented reactions of the client. A new index node gets reads early when the other one is slow, for which one delay of 10 ms suffices.
  And a hedge on a replica can answer the first read before the index node is connected, so that node had no call yet.
- Fix: The first test drives the router in virtual time, through the whole 3 s instead of ten copies. A second test shows that a failed copy does not fail its check. The other two wait until the index node has the call.
- Test: `IndexRoutingTest`.
