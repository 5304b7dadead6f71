# `sendEncoded` turned off the check for reused ids

- Found by: independent tester (model).
- How it showed: Of 8 different writes with one `request_id`, 5 were applied.
- Cause: It prepended `request_id_is_unique`, which the caller's unencoded `false` could not override.
- Fix: It reads the caller's id first, and adds the same fields as the other methods.
- Test: `ClientRetryTest.encodedWriteDoesNotDeclareTheCallersIdUnique`.
- Cost: One pass over the top-level fields of the request.
