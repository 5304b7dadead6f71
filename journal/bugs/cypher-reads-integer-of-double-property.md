# A statement reads 1 from a `double` property that stores 1.0

- Found by: an independent checker of the promises (model).
- Showed as: `SET c.x = 1 RETURN c.x / 2` returned 0, and the next statement 0.5.
- Cause: only the shard converted the integer, at the commit.
- Fix: the transaction converts it when it is set, by the node's schema.
- Test: `ChangingReadTest.statementReadsTheDoubleThatItsIntegerIsStoredAs`.
- Cost: none.
