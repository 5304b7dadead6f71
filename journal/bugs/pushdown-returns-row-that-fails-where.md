# A row contradicts its own `WHERE`

- Found by: an independent tester (model).
- Showed as: `WHERE c.risk > 80 RETURN c.risk LIMIT 100` returned a risk of 5.
- Cause: the shards tested the neighbor, and the projection read it again. A partial read followed by a whole one had the same fault.
- Fix: if the statement reads the neighbor elsewhere, it tests the predicate on that state, and `LimitRefill` replaces the rows that this drops. A vertex that is needed whole is read whole at first. Where the plan cannot tell, a second read that contradicts the first is a transient error. `TieReader` had a similar gap, and could return an edge twice.
- Test: `ChangingReadTest`.
- Cost: one batched read of the neighbors, unless the projection needs it anyway.
