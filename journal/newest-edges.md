# A card's newest payments, and the index's memory

## Problem

The benchmark's index took 13.3 GiB at scale 1, against a target of 11 GB, and a card's payments still needed a hop to their shard.

## Memory

`IndexStoreBenchmark` after the load at scale 0.05, times 20. The first row was 10.77 GB when it was measured at scale 1.

| Declaration | Halves | GB |
|---|--:|--:|
| `transfer` with its amount, and `used` (`--schema index` now) | 336M | 10.9 |
| The same with whole transfers (`--schema index` before), measured on the fleet | 336M | 14.3 |
| The first with each card's newest 32 `paid` edges (`index-newest`) | 504M | 19.8 |
| The first with all `paid` edges | 666M | 28.1 |

**The waste was in the declaration.** Whole transfers add a version and two strings, 17 bytes per edge, and only a cycle that is found needs them. Without them,
the shards answered the fourth traversal of 0.3% of the checks, in one run at scale 0.005. `index-paid` keeps them, because `box` has the memory.

The layout is near its limit. By the format, a transfer is 19 bytes of key, of which 18 are entropy, 4 of neighbor, 4 of timestamp and 3 of amount.

| Not built | Estimated gain | Reason |
|---|--:|---|
| A table of repeated strings, such as currencies | 12 of a whole edge's 48 bytes | An erased value must leave the table and the checkpoints, so it needs reference counts. Whole transfers would still take 12.2 GB |
| Short strings packed into columns | 5 to 8 bytes | Too little for a second form of each string |
| Entries of 4 bytes in the dictionary; shorter headers of records and leaves | 0.4 GB | |

## `newest`

It pays on machines of 32 GiB: the whole check then fits, and with all payments it does not. Neither fits 16 GiB. In that run the index answered 100.0% of the reads of payments,
and no answer was wrong. Dropping the oldest edge takes two more copies of a record; the bounded lists cost each index node 3 µs per payment in all.

| Question | Rejected | Chosen |
|---|---|---|
| Equal timestamps at the boundary | Dropping all of them, which the loader could not do for a leaf that it has stored | Stored edges are at or after the bound, and omitted ones at or before it. A read that needs the bound itself goes to the shards |
| Deletes shorten the list | A refill from the shard at a log index, which needs a new kind of feed | None. N leaves room, and new edges lengthen the list |
| When does the bound end? | Never. A card whose payments expire would stay on the shards, and an erased card's key would stay in the index | An exact count of the omitted edges |
| Incoming lists | The same bound. I did not establish that an in half's changes tell exactly whether it existed | Only outgoing lists |

A list that omits edges but has lost too many of its own stays on the shards until new edges arrive, the omitted ones are deleted, or the index is rebuilt.
The simulator declares `newest` in a quarter of its schemas, and compares the count and the bound with the shards.
