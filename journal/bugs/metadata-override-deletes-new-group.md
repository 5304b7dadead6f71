# An override of the metadata group lost the consumer groups that its survivor had missed

- Found by: independent tester of the override (model).
- Showed as: A heartbeat got "group was deleted", and a new member with `LATEST` read 0 of 5 changes.
- Cause: `MetadataRecovery` took only credentials and policies from the nodes' caches.
- Fix: It also adds the groups that the new history lacks, with their start tokens. Group changes count in a cache's rank.
- Test: `MetadataOverrideTest`.
- Limits: A group that the survivor has is kept as it is, so a delete that it missed is undone. After any group's delete in the new
  history, a returning node adds no group, because a delete does not record the name.
