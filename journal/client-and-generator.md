# The client, the generator and the comparisons

## Problem

The generator has 8 cores for 500,000 requests and 1M deliveries a second, and must use the public client.

## Decisions

- **One event loop per client.** Routing, batching, retries and timeouts need no lock. The generator runs on those same
  loops, so a request crosses no thread. More throughput means more clients.
- **An encoded API beside the typed one.** A risk check returns up to 20 edges and 200 vertices. Parsing them into
  generated messages was estimated at 25 us per payment, so the generator hashes the bytes in place. The typed path was
  not measured under this load.
- **No pings.** A call that has waited 200 ms triggers a routing request to its node and to another one. That one
  mechanism finds a paused node, a cut-off leader and its successor, and an idle client sends nothing.
- **Calls wait for the stream's first response.** gRPC would buffer them while it connects, and a refused connection
  would then turn every write into `OUTCOME_UNKNOWN`.

## First profile

10,000 payments/s, 2 generator threads, JFR on, JIT compilation included, on a machine with a load average of 45: 96 us
of generator CPU per payment. Of 1,327 Java samples on the I/O threads, key parsing had 112, varint reading 133 and the
8 KiB buffer that gRPC allocates for a stream that is not `Drainable` 27. All three were changed together; their
separate gains were not measured.

The client by itself, with 2,000 encoded `get` requests in flight to three nodes on the same busy machine, used 1.0-1.2 us
of its thread's CPU per request once compiled, and one thread reached 561,000 requests/s (one run).

On an idle machine at 50,000 payments/s the generator used 62-64 us per payment (three runs). Its four request threads
were 56-61% busy and its three consumer threads 18-22%, so the default split is now five and two. That split has not been
measured.

## What failed

- A search that trusts each short trial is wrong. On a busy machine SOFAJRaft failed one trial at 3,200 writes/s with p99
  54 ms, passed 2,933 with 11 ms, and the script reported an 11x lead for raftgraph. In the comparisons a rate now has to
  fail twice, and each cluster first gets a discarded trial.
- Loading PostgreSQL with `wal_level=minimal` and then copying the data directory gave standbys that never streamed.
