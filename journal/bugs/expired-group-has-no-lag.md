# A group with an expired token had a lag of 0 s

- Found by: independent tools tester (model).
- Showed as: `group_lag_seconds` fell to 0, and `status` said "No problems".
- Cause: The lag is the age of a change that can no longer be read, and `status` looked only at growing lag.
- Fix: The gauge is `+Inf`, and `status` lists the group until it is reset or deleted.
- Test: `GroupProgressTest.lagOfAnExpiredTokenIsInfinite`, `GroupLagTest.expiredTokenIsAProblemUntilItsGroupIsDeleted`.
- Cost: An abandoned group appears in `status` once its token has expired.
