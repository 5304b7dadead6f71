# `if_exists: false` was no condition

- Found by: independent tester (model).
- Showed as: A payment that was meant to be written only if new was counted twice.
- Cause: The field had no presence, so `false` never reached the server.
- Fix: The field is `optional`, and `false` gets `INVALID_ARGUMENT` that names `expected_version: 0`. Reading it as "must not exist" would have silently changed programs that pass a flag.
- Test: `WriteConditionIT.ifExistsFalseIsRefused`, through every interface.
- Cost: A program that passes `false` for "no condition" must omit the field. A gRPC client that was generated from an earlier schema still sends nothing for `false`.
