# A suspended rebalancing undid `transfer-leader`

- Found by: independent membership tester (model).
- Showed as: While a node was down, the former leader led again within 3 s.
- Cause: `MovePlanner` evened out the leaders in every round, although no awaited node had returned.
- Fix: It waits until an awaited node answers, is evacuated or is removed.
- Test: `MovePlannerTest.suspendedRebalanceKeepsAPreferredLeaderUntilItsNodeReturns`.
