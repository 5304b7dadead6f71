# A plan on an isolated node stopped nodes of the healthy cluster

- Found by: independent recovery tester (model).
- Showed as: A node of the majority was fenced at its next restart, or at once if the isolated node's clock was behind. `status` told the operator to delete its data.
- Cause: The exception for a minority's plan compared two wall clocks, and was forgotten by a restart.
- Fix: The notice has the plan's age, the decision is stored, and the remedy names both choices. A plan's time also exceeds that of every prepared plan.
- Test: `FenceTest.planOfAnIsolatedNodeDoesNotStopTheMajority`.
