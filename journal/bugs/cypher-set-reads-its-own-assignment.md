# A Cypher `SET` read its own earlier assignment

- Found by: independent Cypher tester (model), by comparison with Neo4j 5.26.
- Showed as: `SET a.x = a.y, a.y = a.x` lost `x`, and `SET a.x = 5, a.previous = a.x` stored 5 twice. Neo4j uses the old values. The TCK has no such scenario.
- Cause: Each item was evaluated and written in turn.
- Fix: Consecutive assignments to properties of one variable become one item. Other items still run in order, as they did in 18 statements tried on Neo4j.
- Test: `ExpressionTest.evaluatesStatement`.
