# Cypher's error messages contained stored keys and values

- Found by: an independent tester (model).
- Showed as: a card number in the message of a duplicate `CREATE`, and an address in that of `date()`.
- Cause: the messages quoted their operands, and so do those of the JDK's date classes.
- Fix: no message of a running statement contains a value. A partial commit counts its changes by label instead of listing keys.
- Test: `ErrorMessageTest`, `NativeCommitTest.partialCommitListsWhatWasAppliedAndIsNotTransient`.
- Cost: after a partial commit, the application must read to learn which vertices were written.
