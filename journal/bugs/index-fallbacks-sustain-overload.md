# Reads that left a lagging index kept it lagging

**Found by** the lead, on 27 machines with 600M edges at 50,000 payments/s, when a rack was killed. The traversal index was not released yet.

**Symptom.** The cluster did not recover for four minutes, until it was changed. Most checks were refused, peers counted as silent, and there were about 150 elections.
An index node received 100 to 120 MB/s instead of 37, which is all that its network carried.

**Cause.** A read that had waited 200 ms for a lagging shard ran on the shards, without any bound: admission counts a request for only 200 ms, and never limits hops.
Those reads saturated the replica nodes and the connections that carry the feed, so the index kept lagging.

**Fix.** Each loop runs at most 32 such reads at once (`FallbackWindow`), and refuses further ones with `OVERLOADED`. Applied to the running index nodes,
that ended the elections and brought the lag from 0.4-2 s to under 0.2 s in all but one sample. A node had died meanwhile of [a second defect](mirror-retries-flood-a-returning-shard.md).

**Test.** `IndexFallbackTest.laggingIndexSendsABoundedNumberOfReadsToTheShards`.
