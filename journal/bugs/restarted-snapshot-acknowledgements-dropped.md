# A group's acknowledgements were ignored after it restarted on an older view

- Found by: independent stream tester (model).
- Showed as: The next member got `TOKEN_EXPIRED` again and repeated all rows. Nothing was skipped.
- Cause: Tokens were ordered by sequence before their pins were compared.
- Fix: A token inside another snapshot replaces the stored one at any position.
- Test: `StreamPinTest.groupStoresTheTokenOfASnapshotThatRestartedOnAnOlderView`.
