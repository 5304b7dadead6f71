# Refused erasures displaced the audit log and exhausted the heap

- Found by: independent tester (model).
- Showed as: Twenty requests of 300,000 erasures each got `LIMIT_EXCEEDED`, and rotated all earlier erasures out of the log. Thirty-two at once ended a node with a 1 GiB heap.
- Cause: A request was audited before it was validated, and the log's queue counted only its encoded size.
- Fix: `WriteValidation` runs first. The queue charges each mutation for its decoded form and its text.
- Test: `AuditIT.erasureAboveTheMutationLimitIsRefusedWithoutARecord`.
- Remains: Valid erasures of absent keys are actions, and displace older records like any other.
