# A slow or congested index node failed reads that the shards could answer

**Found by** an independent tester (model), with a slow link of the only index node. A developer (model) found the second form while reproducing the failures of a run on 27 machines.

**Symptom.** With 300 ms of delay on that link, all indexed reads failed for as long as the delay lasted. When two index nodes could send only 80% of their responses, a sixth of the reads timed out, with idle replicas.

**Cause.** The node stayed ready although no read was covered within its wait of 200 ms, and refused most of them. The Java client sent every retry and hedge to an index node while one was ready.

**Fix.** A read waits for the node's round trip, and then [in a queue](../index-fallbacks.md) from which it can return to the index. A node that stays slow stops advertising its index.
The client gives the shards the reads that index nodes refuse, leave unanswered for a second, or have too many of.

**Tests.** `IndexOverloadTest`, and `IndexFallbackTest.indexNodeWithASlowLinkIsNotAdvertised`, `readsReturnToAnIndexThatCatchesUpWithinASecond` and `readWaitsForTheRoundTripOfASlowLinkThatTheShardsWouldNeedToo`.

**Cost.** A pause of a survivor while a rack is down [delays checks for longer](../index-fallbacks.md#cost). A refusal by a lagging index takes a second instead of 200 ms.
