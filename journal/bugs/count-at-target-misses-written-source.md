# A count at the target was older than the source that the statement wrote

- Found by: a developer (model), by reading the code.
- Showed as: two statements that each counted the in edges of `b`, added one from `a` and stored the count in `a` both stored 1.
- Cause: a read of in edges was checked only if the statement could tell their sources.
- Fix: such a read [follows the written vertices and their mirrors, or is recorded](../cypher-read-validation.md#counts-at-the-target).
- Test: `InHalfWaitTest.countAtTheTargetIncludesTheEdgesOfAWrittenSource`, and four spellings in `RandomUpdateTest`.
- Cost: one more round trip, or about 250 bytes per edge if the written vertex is matched after the count.
