# A log pin from clocks that were ahead stopped retention

- Found by: independent clock tester (model).
- Showed as: An erased value was still streamed after 48 s, with a retention of 10 s, in 2 of 2 runs. A consumer had abandoned a start at `earliest` while cluster time was a year ahead.
- Cause: `LogPins` kept the future expiry time after the clocks were corrected.
- Fix: With a confirmed clock, the leader shortens such a pin to one lease.
- Test: `StreamPinTest.logPinFromClocksThatWereAheadEndsAfterTheirCorrection`.
