# Reads without a ready index ran on the shards without a bound

**Found by** the lead, by reading the code after [the collapse that lagging reads caused](index-fallbacks-sustain-overload.md).

**Symptom.** In the simulator, a node started all of 1,000 covered reads on stalled shards. On 27 machines, such reads had saturated the connections that an index needs to catch up.

**Cause.** The bound applied only to reads of a ready index that lagged. Those of an unready index, and forwards that were declined or late, bypassed it.

**Fix.** All of them pass one `FallbackQueue`, whose [window follows the delay between nodes](../index-fallbacks.md).

**Tests.** `IndexFallbackTest.readsWithoutAReadyIndexRunOnTheShardsInAWindow`, `windowStaysSmallWhileMessagesQueue` and `windowGrowsOnADistantNetworkWithoutQueueing`.

**Cost.** A burst of such reads can wait for a second and get `OVERLOADED`, also on an idle cluster, until the window has grown.
