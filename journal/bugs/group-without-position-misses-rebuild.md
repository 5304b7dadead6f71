# A group whose position was lost did not learn of a rebuild

- Found by: independent recovery tester (model), on five real processes.
- Showed as: After `admin force-leader`, a group with `from=earliest` read the rebuilt shard from its start, with no `TOKEN_HISTORY_MISMATCH`. It kept the state that it had derived from lost changes.
- Cause: Only the stored position named the former history. A survivor that fell behind before the group's first claim has none, and a shard that is rebuilt without a replica has none for any group. The claim then used the group's start, as for a new group.
- Fix: A group records the last recovery plan before its creation. Its start in a shard that a later plan has rebuilt is a token of the former history.
- Test: `GroupRebuildTest`.
- Cost: None.
