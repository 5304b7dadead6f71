# A stale data directory counted as current

- Found by: simulation tester (model).
- Cause: Peers answered before they had synced the later generation.
- Fix: `RaftInbox` delays messages until two copies are synced, so a full disk delays a recovery.
- Test: `StaleWitnessTest`.
