# With tokens, dead nodes cannot be removed once they are half of all nodes (open)

- Found by: the tester of the rule for [membership changes and credentials](../credential-witness.md) (model).
- Shows as: With three data nodes and three dead index nodes, `admin remove-node` gets `UNAVAILABLE`.
- Cause: A change of the node set needs a majority that has the last membership change. The drain that `remove-node` sends first counts as one, although it keeps the node set.
- Untried: Track only the changes of the node set.
- Test: None yet.
