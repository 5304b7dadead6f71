# An applied admin change was reported as not applied

- Found by: an independent tester (model).
- Showed as: a node that was cut off during `set_edge_ttl` answered `NO_QUORUM`, and the TTL deleted all 20 edges. `update_retention` and `delete_group` did the same.
- Cause: only writes looked at whether an attempt had gone unanswered.
- Fix: `ShardCall` turns every failure after an unanswered attempt into `OUTCOME_UNKNOWN`, for all calls that change a system value, the members, the feature level or a group's definition.
- Test: `DeletionPolicyTest.changeWhoseReplyIsLostHasAnUnknownOutcome`.
- The calls of a group's members have [their own fix](group-call-reported-as-not-applied.md).
