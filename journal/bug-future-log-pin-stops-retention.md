# A log pin from clocks that were ahead stops retention (open)

- Found by: independent clock tester (model).
- Showed as: An erased value was still streamed after 48 s, with a retention of 10 s, in 2 of 2 runs. A consumer had abandoned a start at `earliest` while cluster time was a year ahead.
- Cause: By the code, `LogPins` keeps the future expiry time after the clocks are corrected.
- Fix: Not attempted. `SnapshotPins.shortenFutureLeases` does what is needed for snapshot pins.
- Test: None yet.
