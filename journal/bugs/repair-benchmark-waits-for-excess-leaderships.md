# `bench repair` waits for leaderships that a node had only briefly

| | |
|---|---|
| Found by | Developer (model), while measuring repair against replay |
| How it showed | With `--idle-time 4s`, one of five such trials had not reached full service 70 s after its node was warm. That trial recorded no leaders. With `--idle-time 1s` the first trial showed the same, while the node led all 5 shards that prefer it |
| Cause | The benchmark waited for as many leaderships as the node had before its failure. Just after the bulk load, it had 9 of 16 |
| Fix | It waits for the number of shards that the cluster map prefers the node for, which is the same number in a balanced cluster |
| Test | `CatchUpTimelineTest`. It tests the new constructor, so it cannot run on the earlier code |
