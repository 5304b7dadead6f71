# The last attempt of a call hid `NO_QUORUM`

- Found by: `ProcessFaultIT`, once, on an overloaded machine.
- Showed as: `UNAVAILABLE` for a shard that had lost its majority.
- Cause: The clients reported the error of the last attempt. That attempt may reach a dead node, or be cut off by the timeout.
  The failed run's log was not kept, so this cause comes from reading the code.
- Fix: In both clients, `UNAVAILABLE` does not replace an earlier `NO_QUORUM` of the same call. Both mean "not applied".
- Test: `ClientRetryTest` and `test_values.py`.
- Cost: None.
