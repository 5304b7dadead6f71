# Long checks of release 0.4.0

[The promises](promises-0.4.0.md) and [the upgrades](upgrades-0.4.0.md) have their own reports. `658baa49` is the last change of the product's code.

| Simulator seeds | Code | Failed |
|--:|---|--:|
| 9,000 from 7002001 | After `658baa49` | 0 |
| 2,000 from 7000001 | After `5592228f` | 0 |
| 7,000 from 4000001, 4100001 and 6000001 | Four earlier commits, from `52da3a6d` on | 0 |

The plan was 20,000 seeds on the final code. A seed takes about 4 s of CPU, and the fixes of the [fleet's collapse](../fleet.md#the-first-run-collapsed) came too late for that.

The 143 scripts that reproduce earlier bugs on real processes ran on `48260a4d`, which lacks only `658baa49`, and 141 hold. The other two show documented limits: a majority that returns to old disks,
and a reused `request_id` whose home shard has no majority. About two dozen ran as adapted copies, mostly because a new rule refuses their setup, and a second tester read those copies.
Four of them check a narrower promise than their originals: they use `admin confirm-disk`, `window_aggregates` or `handler_time_ms`, or erase no in edges.
