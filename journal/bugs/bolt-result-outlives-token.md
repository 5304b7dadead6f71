# A Bolt result kept streaming after its token was revoked

- Found by: an independent tester (model).
- Showed as: buffered records, and those that needed no further read of the graph, were sent to a revoked token.
- Cause: the token was checked per statement and per native request.
- Fix: it is also checked before each record is sent.
- Test: `BoltSessionTest.revokedTokenGetsNoFurtherRecord`, `JavaDriverIT.openResultEndsWithItsToken`.
