# A stream continued from the lost history into the new one

- Found by: the simulator (`--focus OVERRIDES --seed 75`).
- Showed as: One stream's changes matched no history. It got changes from after an override under the old history id, without `TOKEN_HISTORY_MISMATCH`.
- Cause: A fetch checked its history only on arrival, and its replica was overridden while it waited for a change.
- Fix: `ChangeFetch` checks the history each time that it continues.
- Test: `ConcurrentOverrideTest` replays the seed, which reaches this case only while the schedule is unchanged.
