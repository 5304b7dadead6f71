# One request and one compact response per check

## Problem

Sockets, HTTP/2 and TLS took 29% of a `production` payment's 767 µs, and the whole budget is 200. The Java client split a check into four calls, and their responses
had 6 to 8 KB together, which would saturate the network of two index nodes. With 60 clients on 6 nodes, a connection carries so few calls that each needs its own packets.

## The encoding

The sample is 3,000 recorded checks at scale 0.002, of 6,379 bytes on average. Times are thread CPU on a busy shared machine, the best of 25 passes.

| Encoder | Bytes | Encode, µs | Decode, µs |
|---|--:|--:|--:|
| zstd, level 1 | 2,839 | 35-52 | |
| LZ77 with packed UUIDs, which searches at every byte | 2,860 | 17-20 | 2.5-3.5 |
| **The same format, searching only where a protobuf field begins** | 2,957 | 8-10 | 2.4-3.3 |
| That with a shortcut for a match that ends at a UUID | 2,957 | 9.1 against 10.4; 10.3 against 11.1 on keys that never take it | |
| That with a loop for runs of vertices of one size, without search or field walk | 2,927 | 7.4-8.8 | |

Neither shortcut gained more than the noise, so both were dropped. The standard workload's 5,684 bytes become 2,177. `production` misses the aim of 2.5 KB: 377 bytes are shard positions, and a payment's key has 24 random letters and digits.

**The encoding works on bytes, after the engine.** So it is lossless for every operator, on both read paths and after `response_fields`, and the decoder knows no schema. The alternative was a
second result writer in the index's executor, which holds packed keys already. It was [built later](check-cpu.md). In a profile of checks alone (181 µs each on that machine), writing keys and properties as
protobuf took about 10 µs and the encoder 15, so a direct writer could save at most 25 µs less its own work; the design's prototype needed 5.

Wrong guess: that fewer bytes in TLS and the socket would pay for the encoder. In profiles with recorded responses it took 3.3% of a node's CPU and saved about 2.5%.
So only index nodes compact, which have the whole traffic of the checks, and a client can turn it off.

**Python receives plain results.** Its native parser reads a check in 46 µs and the conversion to dicts takes 527. A decoder in Python added 162.

Requests are not compacted: the node finds a cached plan by their bytes without decoding them, and gRPC's whole input path took 5% of a check.

## Routing

These were reasoned, except where the next section has figures.

| Question | Rejected | Chosen |
|---|---|---|
| What is covered | The planner's rules again in two clients; learning it per request shape | Labels and directions. A wrong prediction costs one hop |
| Retries in a `MultiRead` | A second mechanism for groups | Each read stays a call. The group only carries them, and a failed read continues alone |
| Spreading | A random node per check needs a packet per check. A fixed node per client is uneven (20 ± 4 of 60 clients), and needs load reports | A rotation in slices of 8 to 16 ms. It is even over 40 ms, and keeps measuring every node |
| Who knows that an index is ready | The last routing table: a node that has just started lists none, and would send the whole load to the shards | The node's own responses. A table only adds nodes |
| All index nodes are slow | The shards, which need several times the CPU | The index nodes. Only a sole one is hedged to the shards, within the 5% budget |
| A cold JVM | A fixed ramp, which withholds capacity when the others are overloaded | A factor on its latency that falls from 2.5 to 1 in 10 s, and discarded copies meanwhile |

The rotation exposed a flaw in stall detection. A node counted as stalled if it had an old read and had answered nothing new, even if nothing new had been sent to it. Now only reads after
the newest answered one count.

## Packets

The floor is one packet each way per payment, and less if payments share them. On the shared machine a client packet cost a node about 25 µs in each direction, of which the kernel took a third, and
TLS, HTTP/2 and gRPC the rest. Authentication is per stream, and does not appear in profiles.

The first comparison ran on `box` at 50,000 payments/s from 50 clients, with real writes and consumers, recorded responses in place of the reads, and six nodes answering checks. The variants alternated every 2.5 s
within one run, which lost 0.1% to steal. Each figure is one window.

| Variant | Server CPU per payment, µs | Generator, µs | Check p50, ms |
|---|---|---|--:|
| Rotation and compact results | 395, 372, 379 | 122, 121, 117 | 4.4 |
| Plain results | 382, 375, 363 | 122, 120, 117 | 4.3 |
| No TLS flush after a read (`EmptyFlushFilter`) | 382, 364, 359 | 121, 118, 116 | 3.7 |
| Requests wait up to 2.5 ms behind an unanswered one | 389, 369, 354 | 119, 121, 120 | 5.5 |
| Responses in every fourth cycle, not every second | 387, 371, 377 | 118, 122, 116 | 4.9 |
| Writes rotate through gateways, which forward them | 403, 377, 387 | 120, 119, 120 | 3.4 |
| Writes go to the node of the checks | 381, 371, 377 | 118, 119, 115 | 2.8 |
| Filter, waiting and gateways | 377, 379, 363 | 115, 117, 114 | 3.7 |
| Filter, waiting, and writes to the node of the checks | 393, 354, 361 | 111, 109, 110 | 3.6 |

Wrong guess: that gateways would save the nodes 25 µs per payment. Forwarding costs what the packets save, and paced loops spend freed time on further cycles and peer frames, of which a payment
had 3.2. With three index nodes, in a run that lost 9% to steal, sending writes to them cost 5% more. So that variant was dropped, and gateways are an option for clients and networks that packets limit.
They have not been measured on 30 nodes, where each direct write needs two packets of its own.

A second comparison had the real index on three of the six nodes, at 40,000 payments/s from 40 clients, with shedding off and 1.8% steal. **The cluster was overloaded**: 28% of the checks were timely, and a
backlog batches by itself. So it shows no gain of any variant, and the filter and the waiting are kept on the weak evidence above and on profiles, in which empty flushes were 2% of a node and 3% of the generator.

| Variant | Server CPU per payment, µs | Generator, µs | TCP segments per payment, of all processes |
|---|---|---|--:|
| The defaults | 502, 508, 483, 495 | 155, 155, 177, 152 | 4.0 |
| Without waiting | 519, 505, 486, 502 | 150, 151, 158, 154 | 3.8 |
| Without the filter | 510, 512, 504, 504 | 144, 151, 158, 159 | 3.9 |
| Plain results | 508, 511, 500, 506 | 150, 159, 160, 155 | 4.1 |
| Gateways | 496, 485, 506, 505 | 151, 157, 162, 158 | 4.1 |
| Without waiting, and another index node for each check | 500, 509, 505, 509 | 159, 153, 160, 150 | 4.4 |

## Losing an index node

One client sent 1,000 small checks a second to two dedicated index nodes beside three nodes with replicas, without writes. One run, on a shared machine at a load average of 50.

| One index node | Checks | p50, ms | Slowest, ms |
|---|--:|--:|--:|
| Healthy | 7,000 | 2.1 | 13 |
| Paused | 3,000 | 2.8 | 19 |
| Resumed | 6,000 | 2.2 | 13 |
| Killed | 3,000 | 2.8 | 14 |
| Restarted | 18,000 | 2.1 | 37 |

The index answered the covered read of each, and the nodes with replicas received 106 of the run's 52,000 checks. **This has not been shown at peak.** `--scenario index-loss`, whose node also holds replicas, ran
only on the overloaded `box` and on the shared machine with a starved generator. There 21% of the checks were late while the node was down, and the cause was not traced.

## Left

In the profile of checks alone, the client-facing path took about 50 of 181 µs: the encoder 15, output 16, input 12 and joining the results 5. The floor is about 10: a kernel send and receive for
every second check, and 3 KB of encryption. The next steps are the direct writer, and a framing without HTTP/2 and gRPC, which saved 10 µs in the design's prototype.
