# CPU time of a replica node

## Problem

On `box`, three replica nodes of 4 cores carry all writes, 300 consumers and the index feed, and two of them do so while a rack is down. The goal was to halve a node's CPU time per
`production` payment in that state. **It is missed: the loops' time fell by 13% in one run, and by 8% in a second one with the nodes swapped.**

## Method

Two runs differ by more than most changes do, so the two surviving replica nodes of one run had different builds: with and without the changes below. A temporary generator killed the rack
before the warm-up. Runs had scale 0.01, 30 s of warm-up and 22 s of measurement, so they include no checkpoint and no expiry of outcomes. Other guests took under 0.1% of the CPU, and no run had a violation.
Thread times are from three windows of 3 s, and the parts from a profile of 8 s after them.

| 60,000 payments/s, a rack down; µs per payment and node | Loops, before | Loops, after | All threads, before | All threads, after |
|---|--:|--:|--:|--:|
| Cycles of at least 0.4 ms; the new build on node 4 | 48.7, 48.4, 47.9 | 42.1, 41.9, 42.4 | 53.8, 53.5, 54.4 | 47.1, 46.6, 48.0 |
| [Cycles paced by demand](write-chain.md), a slower host; the new build on node 6 | 51.4, 54.6, 55.3 | 49.9, 50.2, 48.2 | 57.7, 59.6, 62.2 | 56.5, 56.1, 54.4 |

These figures understate a gain, because a node spends freed time on shorter cycles and more stream messages. For the same reason utilization says little: the earlier build used about 68% of its loops at
40,000/s with all racks up, and the same with one down. With all racks up at 45,000/s, the first three changes gained only 3%.

## Where the time goes

The first run, with the profiler attached. A node applies both halves of each edge, and leads and coordinates half of the writes. Floors are estimates: 20 ns per overlapped cache miss,
100 ns per dependent one, 2 instructions per cycle, and the present packets.

| Part | Before, µs | After | Floor | Why it is higher |
|---|--:|--:|--:|---|
| Netty, TLS and HTTP/2 | 9.2 | 5.1 | 2 | About ten native calls and a `malloc` per record |
| Sockets in the kernel | 6.9 | 7.5 | 4 | Nearly one packet each way per write. On loopback the sender also delivers it, and wakes the receiver |
| Applying to the store | 4.6 | 3.6 | 1.5 | A block is searched and shifted per half; a leader's lookup of a queued vertex ends a batch early |
| The rest of an apply: decoding, outcomes, listeners, the streams' cache | 5.7 | 5.6 | 1.5 | Each small entry visits dozens of objects of its shard |
| Lookups of an evaluation | 2.0 | 2.1 | 0.5 | Six to eight dependent misses per write, with no other write to overlap them |
| Coordination, evaluation, claims, mirrors and replies | 8.1 | 8.4 | 2 | Spread over hundreds of methods |
| Batch streams and hand-offs between loops | 3.1 | 2.7 | 0.7 | State per connection and loop |
| Raft | 2.5 | 2.6 | 0.7 | Per entry |
| Scanning for streams, and the index feed | 2.4 | 2.2 | 1 | They read entries that another core wrote |
| Sleeps, timers and the rest of a cycle | 5.3 | 5.4 | 1 | Per cycle |
| WAL and segment threads | 3.5 | 3.6 | 2 | |
| Collector, compiler and others | 1.8 | 1.3 | 0.5 | |
| Sum | 55.1 | 50.1 | 17.4 | |

The profile is flat. No method of the project had more than 1.4% of the samples by itself, and most of the leading ones are a first access to an object.

## What was changed

Each gain is that of its own rows in the two profiles above. The second figure is from the second run.

| Change | Gain, µs |
|---|---|
| **Complete frames bypass Netty's pipeline** (`DirectSocket`), and stream responses of up to 64 KiB bypass gRPC's queue | 4.0; 4.7. The kernel's part rose by 0.6; 1.0, probably because the faster node sent more packets |
| **A replica that no other loop reads batches its mutations across entries** | 1.0; 1.2 |
| **No capturing lambda per write** | The native allocations fell from 1.5 to 0.6% of the samples. The rows that contain them did not fall beyond noise |
| The last group of outcomes is extended in place | Not measurable |

**The direct socket.** A request passed two decoders and four pooled buffers, and Netty's pools hand out their least recently used buffer. A loop now reads, decrypts and encrypts in buffers of its own, and calls
the connection's TLS engine itself. It tracks the boundaries of records and frames from the first byte, so it knows when no handler holds earlier input. Anything else takes the old path, after a copy unless the read
is large: a handler may keep its input, and a few bytes must not hold a buffer of 256 KiB. A record layer in Java would save the native calls, but would need the session's keys, and was not built.

A stream's direct write is inside `GuardedCall`, after its check for a revoked token. The first plan put it in front of the call, which would have skipped that check. The first version then gained nothing,
because only a batch stream's reader started the direct socket.

**Deferred mutations.** The store prefetches for up to 32 mutations together, but a shared store applied its queue after each entry, so the prefetch had one or two lookups and only repeated their work.

| Option | Verdict |
|---|---|
| Followers apply less often | [No gain before](cheaper-writes.md#the-timeline-of-an-edge), and it leaves out the leaders |
| A reader on another thread applies the queue | The owner reads without the lock |
| A reader aborts only at a queued vertex | Every cursor would need to know its thread |
| **A busy replica keeps its queue while no other loop has tried to read it for 10 s** | Chosen. The first read after that is declined, and costs a call to another replica or to the leader's loop |

So only replicas whose reads an index answers gain. Each queued mutation keeps its log index; otherwise a paged read would report a move that preceded its first page. 48 simulator seeds passed on a build that
deferred on every node and without the delay.

**Lambdas.** `-XX:PerMethodTrapLimit=0` also disables the compiler's intrinsics that may trap, among them the allocation behind each capturing lambda and method reference. The profile then shows `Unsafe_AllocateInstance`.

## What was not kept

| Attempt | Result |
|---|---|
| The default trap limits, with `-XX:+UseTransparentHugePages`, on one of two nodes at 40,000/s | Its loops used 62% against 68%, in one run without a swap. [A failover then discards the compiled request path](failover.md), just when the load rises by half |
| `-XX:+UseTransparentHugePages` alone | 57.2 against 57.4 µs. It covers the code cache, but not ZGC's heap unless the kernel allows huge pages in shared memory |
| Huge pages for the heap through `MADV_COLLAPSE` | 4 to 5% of the loops in a separate experiment, but the copy took 11 s, and the node would make it just after a restart |
| The guess that a sleep empties the processor's caches | Wrong. On an idle core, a pointer chase over 128 KiB took 5.5 ns per step after sleeps of up to 0.3 ms, and 7.5 ns after 1 ms, as after spinning |

The same chase over one line in each of 12,000 pages took 51 to 65 ns per step, and 18 to 19 ns in huge pages. So a part of what looks like cache misses is the TLB.

## What stands in the way

Half of the time is the engine's, at three to four times its floor, and is spread evenly over the objects that a write and its entries visit. Only fewer and larger entries, or state in flat arrays, would change that.
The largest single item is the socket write of responses, 8.7% of a node. An interval of 3 ms between the responses to one client should halve their number at 50,000/s, for about 0.9 ms per write; that was not measured.
