# Python admin calls failed for 3 s after a node's pause

- Found by: code review (model).
- Shown by: `delete_group` raised `UNAVAILABLE` right after the nodes resumed, long before its timeout.
- Cause: only the Java client repeated [that refusal](paused-node-runs-stale-admin-call.md).
- Fix: the Python client repeats it every 250 ms within its timeout.
- Test: `test_admin_call_that_a_paused_node_refuses_is_repeated`.
- Cost: None.
