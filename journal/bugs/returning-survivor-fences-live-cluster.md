# One returning node stopped the live cluster

- Found by: independent recovery tester (model).
- Showed as: The survivor of an abandoned plan, whose clock was ahead, fenced the nodes of the live plan. A node of a serving majority was also fenced by a mistaken plan if it had restarted since that plan was made.
- Cause: Plans were ordered by their wall times, and a node's start time stood in for whether it belonged to a serving cluster.
- Fix: The notice lists the plan's predecessors. A connected majority never stops, and between independent plans the node that has just returned does, by monotonic clocks.
- Test: `FenceTest.laterOfTwoIndependentPlansKeepsServingAndTheEarlierStops`, `restartBeforeAMistakenPlanIsKnownDoesNotStopTheMajority`.
