# A statement saw an evicted vertex in two states

- Found by: a developer (model), by reading the code.
- Showed as: `WHERE c.risk > 80 WITH c ORDER BY c RETURN min(c.risk)` returned 5.
- Cause: the cache read an evicted vertex again, and compared it with nothing.
- Fix: it keeps [the named values, or else a fingerprint](../cypher-read-validation.md#evicted-vertices), whose difference is a transient error.
- Test: `EvictedVertexTest`.
- Cost: 15 to 23 bytes per evicted vertex, so 64 MiB allow a statement to use the properties of about 3 million vertices (computed).
