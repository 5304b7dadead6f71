# Bookmarks after `admin force-leader`

A bookmark held bare log indexes, and the override moves a shard's index back. Reading the code showed three bugs:

1. The bookmark of a lost write got `REPLICA_TOO_STALE` until the new log was as long, then succeeded without the write.
2. A replica of the old history satisfied the bookmark of a new write, which it did not have.
3. Neighbor shards keep the highest index that they know of the shard, so new edge writes returned a lost index.

The history epoch now forms the high bits of the value (`BookmarkPositions`), so each maximum stays right. Refusing
every value of an older epoch would be wrong: a new no-op or deletion can carry a neighbor's old position. Only the
deciding shard's position is marked for refusal.
