# A bootstrap that reconnected after its rows lost the log

- Found by: independent stream tester (model).
- Showed as: `TOKEN_EXPIRED` about one lease after a move to another node.
- Cause: Only a token inside the snapshot named the pin, so nothing renewed it.
- Fix: Tokens name the pin until the stream has caught up. A new token version would have broken the Java client of 0.2.0, which decodes tokens, so the pin id is encoded as a cursor of 8 bytes.
- Test: `StreamPinTest.bootstrapThatReconnectsAfterItsRowsKeepsTheLog`.
- Cost: None.
