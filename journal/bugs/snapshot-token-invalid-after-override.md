# A new snapshot got `TOKEN_INVALID` after an override

- Found by: the consumers of the simulator's override runs, in 2 of 100 runs.
- Showed as: `from=snapshot` ended with "token has an invalid snapshot position".
- Cause: The survivor's view kept the history id from before the override. A repaired replica had the same snapshot under the
  new id, and a new pin shared it.
- Fix: A view matches a token by index, term and sequence. The fetch has already checked the token's history id.
- Test: `SharedSnapshotTest`.
- Cost: None.
