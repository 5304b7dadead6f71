# The cost of unary gRPC and HTTP

## Problem

At saturation, a payment cost 2.2 times the server CPU of the batching Java client through unary gRPC, and 4.0 times through
HTTP. A risk check was four calls, and HTTP built generated messages in both directions. The targets are 1.5 and 2 times.

## Changes, each by itself

Shares are from one 9 s CPU profile of one of three saturated one-core nodes, on a busy shared machine. They show where time
goes, and do not establish a gain.

| Change | Before | After | Kept |
|---|--:|--:|---|
| JSON requests converted directly to bytes, without reflective builders | 13.4% | 5.0% | Yes |
| JSON responses written from the encoded bytes | Not profiled | 8 to 10% | Yes; `response_fields` needs it |
| A connection's unary responses sent together, paced like a batch stream (share of gRPC's write queue) | 12.7% | 8.3%, in a prototype | Yes. On a busy node a response can wait two cycles |
| HTTP/2's small writes copied into one buffer | 12.7% | 13.4% | No: `writev` fell from 5.5% to 3.0%, but the total did not |

The request converter sorts fields and drops defaults, so the engine sees the bytes that generated code would send.

## Together

`bench operations --cores 2 --threads 16 --scale 0.003 --concurrency 1536 --duration 4s --interface http,grpc,java --check multi_read,multi_read`:
six nodes on a 32-core VM, in alternating runs. The table has the second pass, in server CPU µs per payment. Both builds have `MultiRead` and
the response writer, and precede reads on any replica. "After" adds the request converter and the paced responses.

| Build | Wait for the host's CPUs | Java | gRPC | HTTP | gRPC / Java | HTTP / Java |
|---|--:|--:|--:|--:|--:|--:|
| Before | 419 s | 1,719 | 2,727 | 4,294 | 1.59 | 2.50 |
| After | 290 s | 570 | 938 | 1,366 | 1.65 | 2.40 |
| Before | 265 s | 565 | 892 | 1,448 | 1.58 | 2.56 |
| After | 82 s | 511 | 634 | 851 | 1.24 | 1.67 |
| Before | 85 s | 554 | 898 | 1,424 | 1.62 | 2.57 |
| After | 23 s | 419 | 628 | 810 | 1.50 | 1.93 |

Two of three runs meet both targets, and the most disturbed one misses both. The runs were too short: on one-core nodes the
compiler still took 13% of the CPU after 40 s of HTTP load, and HTTP was measured first.

One longer run of `67d6f098` on three one-core nodes, on a shared machine at a load average of 40 to 50:

| The check is sent as | Java | gRPC | HTTP | Protobuf bytes | JSON bytes |
|---|--:|--:|--:|--:|--:|
| Four requests, one after another | 267 | 314 | 442 | 6,313 | 12,123 |
| `MultiRead`, three warm passes | 219, 206, 256 | 252, 257, 248 | 384, 433, 358 | 6,069 to 6,507 | 11,733 to 12,488 |
| `MultiRead` with `response_fields` | 216 | 272 | 435 | 4,283 | 6,757 |

## Choices that were not measured

- **The Java client splits a `MultiRead`** into batch calls, unless [an index covers it](compact-checks.md). They already share messages, and each keeps its own routing, hedging and
  retries. One call would need a second retry mechanism for its failed reads.
- **Smaller responses are selected by the caller.** Dropping repeated labels or `shards` by default would break existing programs, and a second
  response format would have to be written by every operator. `response_fields` is one pass over the bytes. It saves a third of the protobuf
  and 45% of the JSON, and no measurable server CPU.

## Left

Unary and HTTP reads run on the loop of their connection, so one gRPC channel coordinates on one loop. Only batch streams spread their reads.

## A longer warm-up

`bench operations --profile smoke --nodes 3 --cores 1 --threads 5 --scale 0.001 --concurrency 768 --duration 10s` with `multi_read`, on `e00c2c15` and an
8-core VM. The last three of five passes, in server CPU µs per payment:

| Java | gRPC | HTTP |
|---|---|---|
| 231, 221, 290 | 252, 257, 244 | 382, 430, 384 |

gRPC cost at most 1.2 times the Java client, and HTTP 1.3 to 1.9 times. The Java runs used only 1.8 of the 3 cores, which favors both ratios.
Up to 20 of a pass's 70,000 HTTP payments failed; the benchmark does not report why.
