# A snapshot fetch that spanned an override got the wrong error

- Found by: the random runs of the simulator.
- Showed as: `TOKEN_EXPIRED` within the lease, instead of `TOKEN_HISTORY_MISMATCH`, in 1 of 1,000 seeds.
- Cause: `SnapshotFetch` checked the history before it waited for a read index, but not afterwards.
- Fix: It checks again.
- Test: The simulator's `ExpiryChecker`. The seed passed with this change alone; there is no scripted test.
