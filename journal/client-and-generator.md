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

## The generator with 60 clients

The goal is 60,000 `production` payments/s on the generator's 8 cores, which allows about 105 us each at 80% load. **It is not met.** These are single
5 s samples of thread CPU on a quiet 32-core machine, at scale 0.005, with `--schema index-paid --index-nodes 6`. The reports of these runs were
lost, so their latencies are unknown.

| Load | Request threads | Consumer threads | Per payment |
|---|---|---|--:|
| `production`, 40,000/s | 5 at 95-97%: saturated | 2 at 39% | at least 140 us |
| `relaxed`, 60,000/s | 7 at 88-94% | 2 at 40-45%, low priority | at least 120 us |
| The same, sent every 2 ms | 6 at 94-97% | 2 at 50% | at least 113 us |
| `production`, 60,000 checks/s alone | 7 at 56-62% | | 69 us |
| `production`, 60,000 writes/s alone | 5 at 74-81% | 2 at 55% | 82 us |
| Standard, 90,000/s | 5 at 76-84% | 2 at 42% | 53 us |

A client sends one payment a millisecond, to two of six nodes, so its requests share no packets. A write alone costs 63 us on a request thread, although
encoding and recording it take a few: the rest is gRPC, TLS and loopback TCP. The standard variant has five clients and no TLS.

| Change | Gain |
|---|---|
| Verify a UUID eight digits at a time, and cache the hashes of short texts | Hashing a check's answers: 12.5-12.8 to 9.8-11.0 us in a microbenchmark. Measured together |
| No leak detection in the client's shaded Netty, which the server's option does not reach | Its stack traces were 0.8% of the request threads' samples |
| Seven request threads instead of five (six in the standard variant) | Raises their capacity by 40%; not measured by itself |
| The JVM's default inlining and trap limits | 10-20% of the microbenchmark. Not adopted: the options are shared with the nodes, and a failover would discard compiled code |

Sending consecutive payments through one client would fill its packets. That was rejected, because the nodes would no longer see 60 independent clients.
What remains is a cheaper transport in the client, or a second generator machine.

### An attempt to halve it

**It failed: the kept changes save about 8%.** A profile at 9,000 payments/s is flat: 25% in reading sockets through TLS, HTTP/2 and gRPC, 16% in writing them, 16% in decoding and hashing answers, 7% in encoding requests,
6% in routing them, 6% in the consumers' handlers, and 3.5% in looking for slow calls. On `box` at 25,000/s the generator took 231 us per payment on a quiet host, and 168 with a backlog, so much of it is paid per wake-up and packet.

| Attempt | Result, on a shared machine | Kept |
|---|---|---|
| The consumers' threads wake at most every 4 ms (`pollInterval` of `ClientThreads`) | 37% of their CPU and 7% of the generator's, in ten pairs of windows of one run | Yes |
| All threads wake at most every 0.5 ms; 1 ms | 5%; 13%, in nine windows each. A request would take about that interval longer, and write p99 is the tightest limit | As the option |
| The search for slow calls skips the answered slots | It was 0.9% of the profile; not measured afterwards | Yes |
| The clients of a thread send on one grid of 1 ms; 2 ms | About 8% and 5% more CPU, in ten windows each. The cause is unknown | No |
| The JVM's default inlining and trap limits | 7 to 8% relative to the servers' CPU, in two pairs of runs. A failover would discard compiled code | No |
| That, with huge pages and the parallel collector or G1 | 16 to 19%, but pauses of 10 to 20 ms on `box` with a young generation of 512 MiB, on a host with steal | No |
| A core for each request thread | Nothing visible, in two runs with 7 and 14% steal | No |

The generator's stalls came from the host. With 0.4% steal, 99.9% of the payments were sent within 7 ms, and no check was late. With 41%, that was 145 ms, and safepoints took up to 50 ms.

Checking took 96 us of CPU per `production` payment in a run of 260,000, half of it for the accounts that share a device. That extrapolates to a minute on 32
cores for five minutes at 60,000/s.
