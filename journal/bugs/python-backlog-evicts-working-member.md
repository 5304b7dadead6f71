# A backlog on one shard made a group remove its working Python members

- Found by: independent client tester (model).
- Showed as: With 30,000 changes in one of 4 shards and 20 ms per change, two members were removed in 200 s, and a tenth of the changes were handled twice.
- Cause: One queue held the batches of all shards in order of arrival. Up to 512 KiB of the busy shard delayed the others beyond the processing timeout.
- Fix: A shard has at most 64 KiB, or one batch, in that queue. A plain round robin was rejected, because it gives a busy shard [one small batch per round of heartbeats](java-heartbeats-starve-with-many-shards.md).
- Test: `test_backlog_delays_another_shard_by_one_batch`.
