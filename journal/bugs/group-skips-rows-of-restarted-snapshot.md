# A group skipped rows after it had restarted an expired snapshot

- Found by: independent history tester (model).
- Showed as: 1,500 of 3,000 rows were missing from the derived state, without an error.
- Cause: A replica checked the pin of a token only if it lacked the view, so one token was expired on a restarted replica and valid on the others. The new bootstrap shared the view, and its acknowledgements counted as older ones, so the next owner resumed from the expired token.
- Fix: Every replica checks the pin, after it has applied the owner's claim. An acknowledgement under another pin replaces the stored token.
- Test: `StreamPinTest.snapshotTokenExpiresAlthoughAnotherConsumerKeepsItsRows` and `groupStoresTheTokensOfARestartedSnapshot`.
