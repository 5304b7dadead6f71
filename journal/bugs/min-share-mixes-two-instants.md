# `min_share` compared edges with an older total

- Found by: independent query tester (model).
- Showed as: Ten equal payments, each returned as more than 80% of their sum.
- Cause: The total and the edges were two reads.
- Fix: `ExpandWithTotalOperator` opens both scans at one log position and isolates both from writes. Reading the total again afterwards would miss an edge that came and went, and never end on a busy account.
- Test: `ChangingEdgeQueryTest`.
- Cost: A new operator between nodes. Each further round of candidates computes the total again.
