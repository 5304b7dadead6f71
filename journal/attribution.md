# Who made a change

A bad job's writes could not be told from live ones: a change had no trace of its request, and the outcome beside it holds only a hash.

## Options

| Option | Verdict |
|---|---|
| A hidden record per request, joined when a stream is read | Not built. Streams send the logged bytes of a change without decoding them, and a mirror is those same bytes, so both would need a new step |
| Two fields at the end of the logged `Change` | Chosen. Streams, mirrors, repair and archives needed no change. A packed entry stores the fields once per run of changes |
| A switch in the metadata cache, read by the coordinator | Not built. A node with an old cache would omit the fields after the switch was acknowledged |
| A key of the schema, read by the deciding leader from its own log | Chosen. It needs no new call, and backups hold it. The price is that a coordinator always sends both fields to the leader |

## Cost

The principal is `payments` and the request id has 27 characters. A payment has 1.93 changes, so the fields add 19 and 75 bytes.

Stream bytes and CPU are from `bench payments --profile smoke --variant production --scenario steady --rate 3000 --consumers 30 --cores 3 --duration 15s --warm-up 15s`, on three builds
that differ only in the default, in rotating order, on a machine with a load average of 40 to 65. Stream bytes are those of one set of consumers, with the batches' tokens.
Log bytes are the payloads that `PaymentEntries` builds for 60,000 payments with production keys in 8 shards, without framing; they were not measured on a running cluster.

| Per payment | `none` | `principal` | `request` |
|---|--:|--:|--:|
| Stream bytes | 428, 417, 426 | 448, 461, 441 | 504, 497, 498 |
| Log bytes, 3 changes per entry (mostly plain) | 408 | 424 | 482 |
| Log bytes, 24 changes per entry (packed) | 273 | 274 | 347 |
| Server CPU in µs | 1,636, 1,295, 1,582 | 1,631, 1,465, 1,522 | 1,521, 1,459, 1,511 |

The CPU figures show no cost, but their noise of about 10% would hide a small one, and a node at this rate spends most of its time polling. All three builds send the fields to the leader, so that part is not measured.

`principal` is the default: a bad job is noticed after it has run, so a switch that is off would be enabled too late, and the cost is 6% of the stream and at most 4% of the log.
The id costs 18% of the stream and 18 to 27% of the log, because it differs for each payment.

## What the simulator found

- An empty `DELETE_EDGE_BATCH` also serves as a probe of a blocked shard. Its second sender lacked the new prefix, which `FormatChecker` reported in 3 of 60 seeds.
- The checker first assumed that every change with the cause `ERASURE` has a request. An edge that expires during an erasure has that cause and none. The documents now say so.
