# A late acknowledgement without an existing pin skips the rows of a new snapshot (partly open)

- Found by: the fixer of [the same bug for rows](late-row-acknowledgement-replaces-new-snapshot.md) (model), in the simulator.
- Showed as: A member that had caught up began a snapshot in the same epoch, and a delayed acknowledgement from before it moved the group past the rows.
  The Java and Python clients begin one only after their token has expired.
- Cause: Such a token could equal one that follows the new rows. A token whose pin has expired had no order either.
- Fix: A pin keeps the index of the entry that created it. Inside a snapshot that replaced another position of its epoch, a group ignores tokens without an existing pin
  below that index. The `end` token of a shared view is below it too, so it names the pin.
- Failed: `getLastEvaluatedIndex` as that index. The pin's entry may not be open yet.
- Cost: One more field in a pin, and two in a position. A valid token below that index, as from a lagging replica, is ignored too, so rows may repeat.
- Test: `StreamPinTest.lateTokenWithoutAPinDoesNotReplaceANewBootstrap` and `groupStoresTheTokenAfterANewBootstrapOnASharedView`.
- Open: A token that another stream of the member issued after the pin's creation; it needs the bootstrap's identity in every token.
  `lateTokenOfAConcurrentStreamDoesNotReplaceANewBootstrap` is an expected failure.
