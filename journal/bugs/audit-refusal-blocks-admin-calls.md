# One unwritable audit log failed all admin calls

- Found by: an independent tester (model), before the release.
- Showed as: With the audit directory of the first node of `--address` unwritable, `admin token create` failed with `UNAVAILABLE`, although two other nodes could run it. From the code: on a stalled disk, the refusal took 10 s instead of 5 s, which is the default timeout of a call.
- Cause: The clients send an admin call to the first responsive node, and did not repeat it. The refusal waited for its own record, on the disk that had just timed out.
- Fix: The refusal is a fixed error, on which the Java and Python clients try other nodes. It is sent without waiting for its record.
- Test: `AuditIT.adminCallMovesToANodeThatCanWriteItsLog`, `AuditLogTest.refusalDoesNotWaitForItsOwnRecord`, `test_admin_call_moves_to_a_node_that_can_write_its_audit_log`.
- Cost: If no node can write its log, the error arrives only at the call's timeout.
