# A condition did not see an earlier stepwise delete of its request

- Found by: independent tester (model).
- Showed as: `delete_edges` and then `delete_vertex` with `if_no_edges` got `CONDITION_FAILED`, and so did an `if_within` after the `delete_vertex` of a target. With negative amounts, the limit could also pass wrongly.
- Cause: Such a delete is only staged during the evaluation, and the conditions read the edges without it.
- Fix: `DeletionEvaluator` compares each edge that a condition reads with the staged selectors of both its ends. A second equal `delete_edges` is now `UNCHANGED`.
  Refusing these requests was simpler, but would also have refused those that work today, whose delete does not touch the condition.
- Test: `DeletionOrderTest`.
- Cost: The comparisons count against the request's read limit, so a condition behind the delete of more than about 500,000 edges gets `LIMIT_EXCEEDED`.
