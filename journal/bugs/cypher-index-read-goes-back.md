# A statement reads an older state on the index than it has read on a shard

- Found by: two independent testers (models).
- Showed as: a row had payment 326 beside a counter of 325, although one atomic write sets both.
- Cause: all index reads of a statement shared the quorum round of the first, also after a read on the shards.
- Fix: a read that starts on the shards or on another node ends the sharing (`SharedRound.endSharing`).
- Test: `SharedRoundTest`.
- Cost: each later batch of index reads in such a statement waits for a round of its own.
