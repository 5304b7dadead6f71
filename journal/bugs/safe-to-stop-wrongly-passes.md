# `safe-to-stop` passed although the stop took the majority

- Found by: independent membership and storage testers (models).
- Showed as: Writes failed after the stop, if a remaining disk was stalled or full, or the stopped node relayed between the
  others.
- Cause: The check accepted a lag of 256 entries, which an idle shard never reaches, and ignored the routes. No lower limit works:
  the lag can be 0.
- Fix: `QuorumProbe` commits a barrier in every group, and counts the Raft voters that apply it, have disk space and reach each
  other without the stopped nodes. `status` lists lagging replicas and relays.
- Test: `SafeToStopTest`.
- Cost: One empty entry per group and call. A refusal can take 4 s.
