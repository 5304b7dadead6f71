# The Python client

A Python scoring service needed 120 lines of routing and retries, and its consumers stalled when a node paused.
The choices below were made by reasoning; only the chosen options were built.

| Choice | Rejected | Why |
|---|---|---|
| Dicts in the shape of the HTTP API's JSON, converted by descriptors, with generated `TypedDict`s and methods | Hand-written classes; protobuf messages | Hop ranges, grouping, ordering and write conditions arrived while this was written, and needed no client code. `multi_read` needed 20 lines, to route each read |
| Ship a descriptor set | Generated `_pb2` modules | Those refuse a protobuf runtime that is older than their generator, and pip builds with the newest generator |
| One asyncio implementation; the blocking client runs it on a shared thread | Threads beneath both | An asyncio service would pay two thread switches per request |
| A consumer is an iterator, and a batch counts as handled when the next is requested | Callbacks | Exceptions and transactions stay in the user's own loop |
| Each stream has its own connection | A channel per node | Closing a `grpc.aio` channel cancels all its calls, and it cannot replace its connection |

Found on the way:

- With two event loops in a process, grpcio wakes both through one socket, and the loop that loses the race logs `BlockingIOError`. No event is lost. The blocking
  client filters exactly that record.
- A protobuf constructor keeps only the last field of a `oneof`, which would have dropped a mutation silently. The encoder refuses it.

The tests passed on Python 3.11 with grpcio 1.68 and 1.71 (protobuf 5.28 and 5.29), and on 3.14 with grpcio 1.80 (protobuf 6.33).

## Speed beside the Java client

Three alternating runs of `python/benchmark.py` and of the same requests in Java, against three local nodes with one event loop each and 16 shards.
Other work overloaded the 32-core machine, so these show only the order of magnitude. Every answer was checked.

| | Java | Python, asyncio | Python, blocking |
|---|--:|--:|--:|
| Get an edge, p50 with one in flight, ms | 0.39-0.49 | 0.85-0.99 | 0.87-1.93 |
| Newest 20 edges | 0.44-0.59 | 1.10-1.45 | 1.43-2.45 |
| Put an edge | 1.67-2.08 | 2.30-3.95 | 2.82-5.16 |
| Gets/s with 256 in flight | 65,000-74,000 | 15,900-19,400 | |
| Reads of 20 edges/s | 57,000-60,000 | 4,900-5,600 | |
| Puts/s | 19,500-20,700 | 14,600-15,400 | |
| Decoded changes/s of one consumer | 351,000-489,000 | | 43,000-52,000 |

With 256 in flight, Python uses its one core fully. A read of 20 edges costs about 130 µs more than a get; `response_fields` leaves less to convert.
