# After a second override, other shards refused the shard's edges

- Found by: independent erasure tester (model).
- Showed as: The first survivor was lost, and all other nodes restarted. After the second `force-leader`, every `put_edge` to another shard got `OUTCOME_UNKNOWN`.
- Cause: The survey asked only for routing, which a restart clears, so the override took a lower epoch than the one that the target shard had stored.
- Fix: `OverrideSurvey` also asks the reachable replicas of all other shards for their stored epochs.
- Second fix: It still happens if no node that knows the first epoch is reachable during the second override, and `force-leader` was then refused
  because the shard had a leader. It is now accepted on that leader while a higher epoch is known. That loses no write, and the mirrors are delivered.
- Third fix: Within a generation, the other shards no longer order histories by epoch. Each follows the one whose leader it heard last (`PeerHistories`), as routing
  already did. A switch accepts that history's mirrors, replaces the [bookmark position](lower-epoch-breaks-new-bookmarks.md), and repeats the repair
  [in both directions](returning-override-keeps-half-edges.md). Raft is untouched, so the same history wins as before.
- Found while trying to break that design, each confirmed by a test:

  | Defect | Correction |
  |---|---|
  | After 32 terms of the higher epoch, the lower one's mirrors counted as received, and were dropped | Only a sender with a higher epoch has forgotten terms |
  | A mirror with a lower version lowers the bound of deletions, so an erasure skipped matching halves | The repair rewrites in halves above the last received version |

- Rejected without building:

  | Option | Reason |
  |---|---|
  | The leader overrides itself when it learns of a higher epoch | A leader that was just deposed would erase saved writes. It also discards the other replicas and invalidates all tokens, without an operator |
  | Refuse an override that cannot reach every other shard | Shards usually lose their majorities together |

- Cost: After a switch, each mirror batch from that shard also logs a system value, until its next override. The versions of an edge's in half can fall at the switch.
- Limit: If the override missed two or more, or 0.2.0 ran it, the mirrors are still refused until the operator runs it again.
  A higher generation [cannot be told from a later override](stale-epoch-notice-stops-shard.md).
- Test: `ConcurrentOverrideTest`, whose two tests of refused mirrors now use a second generation, and `ReceivedMirrorsTest`. `AlternatingHistoriesTest` switches up to four times under random
  writes: 7 of its 12 seeds failed before the fix, and 0 of 100 after it.
