# A group member's call took effect, and was reported as not applied

- Found by: independent tester (model).
- Showed as: Through a node that could send but not receive, `JoinGroup`, `LeaveGroup` and `Acknowledge` changed the group and got `NO_QUORUM` or `UNAVAILABLE`. `ReleaseSnapshot` had the same mistake.
- Cause: They were left out of [the fix for admin changes](admin-change-reported-as-not-applied.md), because released consumers stop at `OUTCOME_UNKNOWN`.
- Fix: After an unanswered attempt, the node answers `OUTCOME_UNKNOWN`, but only at its timeout of 5 s. The Java and Python consumers give up each call after 2.5 s and repeat it, so they never get that code.
  A request field to opt in was rejected, because the default would have stayed wrong.
- Test: The three cases of `OpenStreamIssueTest`, which were expected failures.
- Cost: After such an attempt, a consumer repeats its call after 2.5 s instead of about 2 s.
