# A `LATEST` group of 0.1.0 skipped changes after a join

- Found by: independent upgrade tester (model).
- Showed as: The changes between the first join after the upgrade and the first subscription were never delivered.
- Cause: Start tokens were stored only for a new group, and 0.1.0 stored none.
- Fix: A join stores them for any `LATEST` group that lacks them.
- Test: `GroupRaceTest.joinFixesTheStartOfALatestGroupWithoutStartTokens`.
- Cost: The first join of such a group needs a leader of every shard.
