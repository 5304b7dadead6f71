# The cost of a payment in the client, and of a check on an index node

## Problem

`box` is to carry 50,000 `production` payments/s. At 40,000/s the generator took 135 µs per payment, which leaves its 8 cores no slack at 50,000. On the
fleet, each index node sent 116 MB/s at 25,000 checks/s, and that limited it. The aims were half of the generator's CPU time, and fewer bytes and less CPU time per check.

## Where the time went

Both profiles are of one run at 40,000/s, with a rack down. The floors are estimates.

| Generator, µs per payment | Measured | Floor | What the floor is |
|---|--:|--:|---|
| Encoding requests, hashing and recording answers, and the consumers' handlers | 35 | 15 | The same code with warm caches |
| Kernel: `send`, `recv`, `epoll` and wake-ups | 31 | 31 | The packets of 360 independent clients |
| gRPC's queues, framer, deframer and executor, and HTTP/2 | 19 | 2 | Writing and reading a header of 14 bytes |
| TLS; Netty's loop and buffers | 16; 11 | 4; 3 | The cipher and its records; one timer and one task |
| The client's routing, timers and retries | 14 | 5 | |
| Expanding compact results | 6 | 2 | The same code with warm caches |
| Collector and compiler | 4 | | |

| Index node, µs per check | Measured | Floor | What the floor is |
|---|--:|--:|---|
| Running four reads | 52 | 27 | `IndexStoreBenchmark`, with warm code. Half is about 400 cache misses |
| Applying the feed, for two payments per check | 22 | 9 | The same |
| Sockets, TLS and HTTP/2 | 28 | 14 | The kernel's part |
| Dispatch, quorum rounds and sleeping | 28 | | |

| A response at scale 0.002, bytes | Each | In all | Floor of each |
|---|--:|--:|--:|
| 16 edges | 95 | 1,509 | 50: two random keys, a timestamp and an amount |
| 33 vertices with `risk` | 29 | 956 | 20 |
| 21 vertices | 17 | 365 | 16 |
| 48 shard reads | 7 | 341 | 3 |

## The client frames its own messages

`DirectFrameListener` takes the DATA frames of the `Batch` call before gRPC sees them, and `DirectStream` writes them. gRPC still connects, sends the headers and reports the end.
A response is handled while its socket is read, and a request is written by the task that routes it. Each had waited for one more task before.

| Option | Verdict |
|---|---|
| Only whole, small messages, as on the server | Not built. Two paths need rules for their order. The client has unlimited demand, so it can take every frame |
| A connection of its own, without gRPC | Not built. It doubles the connections, and repeats TLS, name resolution and fencing |
| The same for consumers | Not built. gRPC's part of their reads is 2% of the generator |

gRPC does not reveal the HTTP/2 stream of a call. It runs the call's tracer while it reads the response's headers, and the listener connects the two at that moment.

## Runs

The compact format spent 4 bytes on each constant between two values. Now the first element of a shape is a template, and each following one is a record of only its values.
The decoder finds the holes by parsing the template, so a shape needs no definition.

| Option | Bytes | Verdict |
|---|--:|---|
| Before | 3,340 | |
| One byte for a back reference to a recent one | about 3,050, estimated | Not built |
| A template language, sent with each response | about 2,500, estimated | Not built. A result with one edge per vertex would grow |
| **Records of an earlier element, with differences for timestamps and shard reads, and 6 bits per character of a key** | **2,348** | Chosen |
| That with references to repeated short strings | about 2,270, estimated | Not built. It needs a hash look-up per value |
| A dictionary of hot keys per connection | | Not built. Several loops answer one connection, and the hot keys move |

In `IndexStoreBenchmark` at scale 0.01, a check's response fell from 3,787-3,859 to 2,610-2,657 bytes, and its time from 27.7, 26.4 and 28.0 to 26.0, 25.5 and 27.1 µs. Both builds ran at the same time.

**The client pays for it.** Decoding takes 5.4 µs instead of 2.0 in a microbenchmark, and 10 instead of 6 in the generator. I had guessed that it would cost the same, but a check now has 450 steps
instead of 200 sequences, at about 12 ns each. Parsing the result into messages takes several times that. For a client of 0.4.0 the node decodes the runs and compacts the result again, which
takes about 15 µs by the figures of [compact-checks.md](compact-checks.md), and was not measured again. The benchmark of 0.4.0 against these nodes, and this one against nodes of 0.4.0, each had 16,800 correct answers and no other.

| Attempt on the decoder | µs | Kept |
|---|--:|---|
| One loop with local offsets, and one bounds check per record | 5.6 to 5.2 | No: within the noise |
| A loop of its own for shard reads | 5.6 to 5.2 | No |
| Varints in one store | 5.6 to 5.4; it was 2.3% of the generator's profile | Yes |

## The generator's own changes

These are no gain of the product. The workload, the connections and the checks of each key and value are as before.

| Change | Gain | Kept |
|---|---|---|
| A UUID's digits are verified in place and packed with `Long.compress` | Hashing a check: 7.5 to 6.9 µs in a microbenchmark | Yes |
| Short texts are hashed with three multiplications, without a cache | 7.1 to 6.7 µs | Yes |
| The JVM's default inlining limits | Decoding and hashing: 11.0 to 10.3 µs | Yes |
| Two collector threads and four compiler threads | None shown: the send delay's p99 stayed at 2.5 to 3 ms | Yes, because a collection could take all 8 cores |
| The checks for slow calls of all clients on a thread share a wake-up. This is in the client, but needs shared threads | Not measured by itself | Yes |
| The JVM's default trap limits | 11.0 to 9.5 µs there, and 7% of the generator's CPU time | **No**, see below |
| Generational Shenandoah with huge pages, and the default inlining | 142 µs per payment against 139, and a send delay's p99 of 7.9 ms against 2.2 | No |

## The second of a kill

I first gave the generator the default trap limits too, and expected the failover to cost it little. A trace of each request showed otherwise. In the 50 ms around the kill, the JVM
discarded compiled code about 120 times, in Netty's read and write paths, because no connection had ever failed. Payments were sent up to 74 ms late, and the backlog lasted 300 ms.

| Trap limits | Payments/s | Late checks in that second | Longest send delay of the run, ms |
|---|--:|--:|--:|
| Default | 40,000; 50,000; 50,000 | 1,225; 1,323; 1,962 | 47; 26; 40 |
| 0, as on the nodes | 50,000 | 252 | 21 |

The last two runs had the same build and followed each other. So a part of the late checks at a kill is the client JVM's, and an application that loses its first node pays it too.
**That second still misses 99.9%**: 99.5% of its checks were timely. A run of five minutes may have 15,000 late ones.

## Result

Single runs on `box`, on a machine where other jobs shared the index nodes' cores. Short runs include up to 9% for the compiler.

| Build | Run | Generator, µs per payment | Send delay p50; p99, ms |
|---|---|--:|---|
| Before | 40,000/s: 300 s with a rack's loss; 15 s without | 135; 139 | 0.10; 2.4 |
| Direct frames, runs, default inlining and trap limits | 40,000/s, 45 s with a rack's loss | 116 | 0.08; 2.5 |
| The same with the other changes | 50,000/s, 45 s | 97 | 0.10; 2.9 |
| Trap limits of 0, and nodes that answer in shorter cycles | 50,000/s, 15 s | 120 | 0.26; 4.5 |
| The same, with cheaper replicas | 70,000/s, 30 s without a fault | 85 | 0.64; 7.5 |

**The aim of a half is missed.** The part of gRPC and HTTP/2 fell from 19 to 6 µs, but a third of the time is per packet and wake-up, and grows when the nodes answer sooner.

Wrong guess: that 2 ms of a write's latency were in the generator. The send delay is the time for which a due task waits for its thread, and a response waits about as long, so both together
are 0.2 to 0.5 ms at the median. The 1 ms tick has no effect while a client sends less than 1,000 payments/s. Above that it delays a payment by about 0.5 ms and lets payments share packets.
At 70,000/s the request threads were 68 to 79% busy.

At 50,000/s with a rack down, each of the two index nodes used 2.1 of its 4 cores at scale 0.01, and no check was late outside the second of the kill, also while the third node returned.
Their CPU time per check fell by only about 4% of the reads' part. No Java method has more than 3.2% of their profile, and the largest are cache misses.

| Attempt on a running node, against its twin | Gain | Kept |
|---|---|---|
| Huge pages for the compiled code | None | No |
| Huge pages for the heap, with `MADV_COLLAPSE` | 4 to 5% of the loops' CPU time, in one run | No. The copying took 11 s |
