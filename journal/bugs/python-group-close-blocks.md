# Closing a Python group member took minutes while no node answered

- Found by: independent client tester (model).
- How it showed: With 64 shards it was still blocked after 120 s.
- Cause: Each final acknowledgement searched for a node under one lock, one after another.
- Fix: The timeout of a search includes its wait for the lock, so all shards give up together.
- Test: `test_member_closes_while_no_node_answers`.
- Cost: None.
