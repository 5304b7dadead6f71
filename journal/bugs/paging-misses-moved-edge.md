# Paging silently missed or repeated an edge whose timestamp changed

- Found by: documentation reviewer (model).
- Showed as: An edge that moved across the position of a page token was on no page, or on two, with no indication.
- Cause: A token is a position in timestamp order, and held nothing about the state that it came from.
- Fix: Later pages report `list_changed` and `truncated`; see [the decision](../paging.md).
- Test: `ChangingEdgeQueryTest`, `EdgeMovesTest`, and `PageChecker` in the simulator.
