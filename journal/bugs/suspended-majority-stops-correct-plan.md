# Lost nodes that resume from a suspension stop a correct `force-leader` (open)

- Found by: the tester of the [fence's new rules](../abandoned-histories.md) (model).
- Shows as: Two of three nodes are suspended with their monotonic clocks, and not powered off. After `force-leader` they resume, serve the abandoned history, and the survivor fences itself. It keeps its data. With 0.4.0, both sides served.
- Cause: `Fence.showsMajorityWasNeverLost` compares the majority's age with the plan's, and that age includes all time before the suspension.
- Not undone: Without the rule, a mistaken plan goes on serving after an ordinary partition heals, which is the likelier case. Now only one side serves in either.
- Untried: Count a step of the wall clock against the monotonic clock as a gap in that age.
- Test: None yet.
