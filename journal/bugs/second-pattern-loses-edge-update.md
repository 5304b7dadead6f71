# An edge that one pattern omits and another writes loses updates

- Found by: an independent tester (model).
- Showed as: six concurrent increments gave less than 6, and an edge was claimed up to three times.
- Cause: only a read that returned an edge with its properties recorded a version.
- Fix: [the rule for all reads](../cypher-read-validation.md), which includes absent and filtered elements, also of scans.
- Test: `LostUpdateTest.twoRunsHaveASerialResult`, `RandomUpdateTest`.
- Cost: memory for each edge that such a statement reads.
