# A Python member that took over a filtered snapshot acknowledged nothing

- Found by: independent client tester (model).
- Showed as: The member handled 13 distinct tokens, and was removed after the processing timeout.
- Cause: A resumed snapshot whose filter matches no row has only heartbeats. Their sequence is constant, so they counted as those of an idle shard.
- Fix: Every batch with a snapshot lease counts as progress.
- Test: `test_member_acknowledges_the_heartbeats_of_a_resumed_snapshot`.
