# A statement that only computed outlived its token

- Found by: an independent tester (model).
- Showed as: it still ran 6 s after the revocation, and would have returned its result over HTTP.
- Cause: only reads, writes and Bolt's records checked the token.
- Fix: each time slice of 1 ms checks it, and so does the end of a statement.
- Test: `JavaDriverIT.computationEndsWithItsToken`.
