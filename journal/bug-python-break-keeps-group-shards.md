# A Python member kept its shards after a `break`

- Found by: independent client tester (model).
- How it showed: The next loop on the same client waited 77 s for its changes.
- Cause: The unreferenced consumer went on sending heartbeats.
- Fix: A finalizer closes its session in the background.
- Test: `test_member_leaves_after_a_break_from_its_loop`.
- Cost: None.
