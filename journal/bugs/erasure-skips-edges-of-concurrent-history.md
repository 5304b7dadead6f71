# An erasure that spanned a switch of histories left edges

- Found by: developer (model), by reading; confirmed in the simulator and on a running cluster.
- Showed as: The survivor of an override updated 6,000 edges and failed. An erasure of their target waited for that shard. A second, unconnected
  override wrote one other edge and became reachable. The erasure was acknowledged, and 4,976 of the edges remained.
- Cause: `ErasureBounds` logged the last received version, which was of the second history. Such a bound
  [covers no version of a concurrent history](deletion-bound-covers-lower-epoch.md), so the scan took the first history's in halves for later writes.
- Fix: The erasure also logs the last received versions of the concurrent histories, which `ReceivedMirrors` has for 32 terms. Later puts of either history exceed them.
- A first test with one edge passed without the fix: the first step ran before the bound was logged.
- Open: If a history returns during a deletion, the edges that it had put stay, because a step compares their out halves with the other history's in halves.
  Untried: sending the concurrent bounds with each step. That would be no complete fix, because the edges of the earlier steps
  [return with that history](returning-override-keeps-half-edges.md).
- Test: `HistorySwitchDeletionTest`, with an expected failure for the open case, and `ErasureOverrideIT`.
