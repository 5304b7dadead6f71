# With `write.claim_votes`, a crash freed the id of a saved write

- Found by: independent tester (model); see [the first fix](saved-write-without-claim.md), which only turned the setting off.
- Cause: A write started on votes that existed only in memory.
- Fix: The setting and its seven classes are removed. Synced votes would be safe, but a vote that is synced on a majority is a commit, so they would gain nothing.
  A node still answers the query by which a leader of 0.4.0 collects votes.
- Test: `ClaimDurabilityTest`.
- Cost: Those who had set it lose [2 to 4 ms](../cheaper-writes.md#taking-the-claim-off-the-commit-path) per write with a caller's id, unless they set `request_id_is_unique`.
