# `datetime({epochMillis, timezone, hour})` set its fields in UTC

- Found by: an independent tester (model).
- Showed as: "since local midnight" began at 20:00 in New York.
- Cause: the instant was placed in UTC, and converted after the fields were applied.
- Fix: it is placed in the given zone first.
- Test: `ExpressionTest.evaluatesExpression`.
