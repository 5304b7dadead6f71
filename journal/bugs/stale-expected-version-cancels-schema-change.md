# A repeated schema change cancelled another client's

- Found by: an independent tester (model).
- Showed as: a repeat with a stale `expected_version` and the accepted schema made a running change fail as replaced.
- Cause: the exemption for an equal schema also let it store a revision without the candidate.
- Fix: such a repeat stores nothing.
- Test: `SchemaTest.repeatWithAStaleVersionLeavesARunningChange`.
