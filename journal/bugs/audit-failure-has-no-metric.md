# A failed write of the audit log had no metric

- Found by: an independent tester (model).
- Showed as: only a line in the node's log. A record that a full queue dropped left no trace.
- Fix: `raftgraph_audit_failures_total` counts failed, late and dropped records, and the alert `AuditLogFailing` uses it.
- Test: `AuditLogTest.unwrittenRecordsAreCounted`.
