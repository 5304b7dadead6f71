# A rebuild streamed values that an intact shard had replaced

- Found by: the author, in a scripted test.
- Showed as: A put with the old properties as its before-image, just before the rebuild deleted that half.
- Cause: The uncommitted tail got new versions before the copy, also for edges that an intact shard decides.
- Fix: Such edges are not renewed.
- Test: `ShardRebuildTest.intactShardWinsInBothDirectionsAndLogsNoChange`.
