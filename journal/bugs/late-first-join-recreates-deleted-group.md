# A late first join created a deleted group again

- Found by: independent stream tester (model).
- Showed as: The group existed again with its `LATEST` start, so `--from earliest` printed 0 of 500 changes.
- Cause: A first join has no generation to compare. Refusing it after a stall covered only pauses of 2 s or more.
- Fix: It is deferred like the commands without a precondition, and refused if its client has closed.
- Test: `GroupRaceTest`.
- Cost: An HTTP client must not half-close before the response to a first join.
