# A slow survivor gives its leaderships to the only other replica

| | |
|---|---|
| Found by | Independent tester (model) |
| How it showed | On `box` at 40,000 `production` payments/s with a rack down, one of the two remaining replica nodes was slow for a second. Its leaderships moved, and writes timed out for 6 s |
| Cause | A slow leader transferred its shards to any healthy replica. With one of three replicas down, every commit needs both others, so the transfer made no write faster. It doubled the load of the receiver, from which the shards return at one per loop and 250 ms |
| Fix | A slow leader keeps a shard whose other voters that are not down form no quorum. Its followers already applied that rule before they challenged it |
| Test | `SlowNodeTest.slowLeaderKeepsAShardWhoseQuorumNeedsIt`. The timeouts themselves were seen once, and were not reproduced on processes |
| Cost | While a replica is down, and in shards of two replicas, a node that is slow for long keeps leading. A write then crosses its slow network or loop more often than if it only followed |
