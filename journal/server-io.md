# Threads, connections and the request entrance

## Problem

The main job sends 500,000 requests/s through 16 cores. Prototypes had shown a unary gRPC round trip at
36-64 µs of CPU, about 100 µs with a sleeping thread, and 2 µs per operation in batches of 16. So the
design counts messages, system calls and wake-ups. The budget for the entrance was 2 µs per request.

## Choices

The alternatives in this table were rejected by counting, not built and measured.

| Choice | Alternative | Reason |
|---|---|---|
| Netty's `ManualIoEventLoop`, driven by the thread that runs the engine loop | Separate I/O threads | Two more hand-offs per message, each with a possible wake-up |
| A batch call runs on the loop that owns its first shard, found from the encoded bytes | The connection's loop; round robin | The first decodes a whole connection on one core. The second adds two hand-offs |
| One full-duplex connection per loop and peer | One connection per direction | Each one-way message would cause a separate TCP acknowledgement |
| A full peer send buffer drops batches | Closing the connection | A burst of large entries could close it again after every reconnect |
| An empty node fetches the cluster map from the peer port | The client API | The node has a certificate, but no access token |
| Latency histograms in per-loop arrays | Shared timers | No contended atomic operation per request |

## Measurements

One async-profiler run of 10 s: 3 nodes with 2 loops each, 10,000 payments/s offered. The 16 cores were
shared with other work at a load average near 60, so the cluster was overloaded and the figures are
inflated. They are per admitted request, and include the refusals, of which the whole run had about
two per admitted request.

| Part | CPU µs |
|---|--:|
| gRPC read and write, with their system calls | 3.1 |
| Dispatch, admission and encoding of refusals | 2.0 |
| Protobuf decoding | 1.1 |
| Copying the result into the batch | 0.7 |
| Finding the shard | 0.3 |
| Check for unknown fields | 0.2 |
| Entrance, total | 7.4 |
| Socket reads, peer frames, polls and wake-ups | 3.4 |
| Engine | 40.7 |

That misses the 2 µs budget; a run on idle cores is needed to tell by how much. Decoding is the largest
cost that bigger batches cannot reduce.

Wrong guess: that refusals are rare. Client retries made them the most frequent answer, and encoding their
text was the top cost of dispatch. `OVERLOADED` is now encoded once; that change was not timed by itself.

## Start-up of short commands

`raftgraph get` over TLS, three alternating runs on the same busy machine:

| | Wall s | User CPU s |
|---|---|---|
| Default class sharing | 2.65, 2.69, 2.17 | 2.79, 2.60, 2.64 |
| Archive of the command's classes | 1.72, 1.45, 1.32 | 1.71, 1.70, 1.70 |

The first request writes the archive (33 MB), and took 6.2 s.
