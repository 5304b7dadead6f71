# A queued `RESET` kept the former principal of a connection

- Found by: an independent tester (model), by reading.
- Showed as: `LOGOFF` and `LOGON` got `IGNORED`. No driver was seen to use the connection afterwards.
- Cause: every request before a `RESET` was skipped.
- Fix: `LOGOFF` always runs, and so does the `LOGON` that follows it.
- Test: `BoltSessionTest.resetDoesNotKeepThePrincipalOfALogoff`.
