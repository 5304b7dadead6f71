# After a `force-leader` that loses writes, a stale `expected_version` matches

- Found by: core tester (model).
- Cause: The new history repeats versions.
- Fix: Open.
- Test: None yet.
