# A property index made a working scan fail

- Found by: an independent tester (model), before the release.
- Showed as: With 256 shards and 7,000 matching vertices of 6 KB, a scan succeeded. After an index was declared, the same request got `LIMIT_EXCEEDED` for `query.max_memory`.
- Cause: A lookup reads the first part of every shard ahead. Each part may hold 128 KiB and one more vertex, and nothing bounded their sum.
- Fix: The prefetched parts share an eighth of the request's memory limit. A shard omits a larger part, and the scan reads it when it reaches that shard.
- Test: `PropertyIndexTest.lookupOfLargeVerticesFitsInTheMemoryOfAScan`.
- Cost: A shard with more matching bytes than its share takes one more call. With 64 shards, the default share is 64 KiB.
