# A member with another filter made its group skip changes

- **Found by:** a tester who compared bug reports of other systems.
- **Showed as:** a group read `--labels card`. After one run of a member with `--labels device`, 0 of 8 card changes were delivered, with no error.
- **Cause:** a token covers the changes that its filter dropped, and the group did not record the filter.
- **Fix:** the group stores the first filter that a join or a subscription states, and refuses any other until `UpdateGroup` or `ResetGroup` replaces it. See [group positions](../group-positions.md).
- **Tests:** `GroupFilterTest`, `consumer-scenarios.json`, `GroupChecker.checkOtherFilter`.
