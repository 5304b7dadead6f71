# A disk that was full for 3 s expired tokens

**Found by** an independent tester (model). Another program filled one disk under writes, and the oldest changes expired on all replicas.

**Cause.** One sample of free space lowered the automatic limit to the log's size, from where each write expired twice its size.

**Fix.** The limit itself falls by at most two bytes per byte written. It drops to the log's size only after a shortage of 10 minutes.

**Tests.** `EarlyDeletionTest.briefLackOfSpaceExpiresNoChange` and `AutoSizeLimitTest`.

**Cost.** If the log uses up the remaining space within those 10 minutes, puts get `STORAGE_FULL`.
