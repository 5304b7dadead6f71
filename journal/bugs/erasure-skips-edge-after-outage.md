# An acknowledged erasure left an edge

- Found by: independent query tester (model).
- Showed as: An update was saved in the source shard, and its mirror arrived after the erasure began. The edge and the vertex stayed.
- Cause: A deletion covered the versions that its shard had received, not those that the sources had saved.
- Fix: `InboundFlush` empties all outboxes for the shard before the decision. For a source that does not answer within 1 s, an erasure has no version bound and scans again after its mirrors arrive.
- No fix exists for a new edge whose write was never acknowledged, in a shard that is unreachable during the whole erasure. The vertex's shard cannot tell this from the same outage without that edge, in which the erasure must succeed (P5).
  Deleting the edge when its mirror arrives is wrong too. Both shards have the same histories if it was saved after the erasure's response, and it must then survive (E4). Only clocks differ, and no answer may depend on them.
- Test: `ErasureCoverageTest`, with an expected failure for the open case.
- Cost: One call and one read confirmation per other shard for a deletion with in halves; concurrent deletions share them. While any shard has no majority, such a deletion takes 1 s longer.
