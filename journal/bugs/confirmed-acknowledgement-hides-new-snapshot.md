# An acknowledgement or a reconnection made a group ignore a new snapshot

- Found by: independent tester of fixes (model).
- Showed as: An HTTP member opened a snapshot and acknowledged its former token before `snapshot_begin`. The next owner ended with 10 of 100 vertices.
- Cause: `GroupPositions` compared the pin with the position's version, which every acknowledgement and claim raises.
- Fix: The start token of a pin that is newer than all acknowledged ones always replaces the position.
- Test: `StreamPinTest.newBootstrapReplacesAPositionThatWasWrittenAfterItsPin`. On three processes the next owner had 100 of 100.
