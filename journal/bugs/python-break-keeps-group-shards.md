# A Python member kept its shards after a `break`

- Found by: independent client tester (model).
- How it showed: The next loop on the same client waited 77 s for its changes.
- Cause: The unreferenced consumer went on sending heartbeats.
- Fix: `__del__` closes its session in the background. `weakref.finalize` kept a failed consumer alive through the
  traceback of its error, and the interpreter then printed an error at exit.
- Test: `test_member_leaves_after_a_break_from_its_loop`.
- Cost: None.
