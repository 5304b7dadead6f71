# A lease from clocks that were ahead blocked a move

- Found by: the random runs of the simulator, in 2 of 6,000 seeds.
- Showed as: A move waited without end for the consumers of an abandoned snapshot.
- Cause: The pin kept its expiry time after cluster time had gone back. It held the log for as long.
- Fix: Leases are measured with the monotonic clock (`SnapshotPinAges`). A first fix, which shortened such leases, also shortened them while clocks were behind.
- Test: `StreamPinTest.leaseFromClocksThatWereAheadEndsAfterTheirCorrection`.
