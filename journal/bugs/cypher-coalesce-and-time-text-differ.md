# Cypher's `coalesce` and the text of a time differed from Neo4j's

- Found by: independent Cypher tester (model), by comparison with Neo4j 5.26.
- Showed as: `coalesce(1, 1 / 0)` failed. `toString` of a time at a whole minute left out the seconds, so it sorted after later times of that minute.
- Cause: `coalesce` was an ordinary function, whose arguments are all evaluated. `toString` used Java's.
- Fix: `coalesce` is an operator that stops at the first value. Times use the ISO formatters.
- Test: `ExpressionTest.evaluatesExpression`.
