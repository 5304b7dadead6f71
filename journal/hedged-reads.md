# Hedged reads

## Problem

Peer health needs many samples to call a node slow, but one stall of 40 ms already makes a check late. In a model of the workload's messages
on 30 machines, avoiding slow nodes left 0.9 to 1.6% of the checks late, and hedging reduced that to 0.003 to 0.6%.

## Decisions

These were reasoned, not measured one by one. gRPC's hedging (grpc.io/docs/guides/request-hedging) has a configured delay, and a token bucket that failures drain.

| Question | Rejected | Chosen |
|---|---|---|
| The delay | A constant needs tuning per cluster. A high percentile rises to the slow node's latency once that node has 5% of the reads | 1.5 times the median, at least 10 ms, and up to twice that as the budget runs out |
| The budget | Counting only failures lets a slow but successful cluster double its load | One hedge per 20 reads, and a bucket of 256. In the client, each `OVERLOADED` costs a hedge. A coordinator hedges only to unsaturated nodes |
| Which reads the client hedges | All old ones: in mixed traffic those are the large reads, so 5% of the count could double the work | Those of a node that has answered no recent read either. A slow later hop is its coordinator's to hedge |
| A long stall | Hedging every call drains the bucket | A stalled node is avoided until its next reply |
| Spreading | A threshold moves a node's whole load at once | The lowest latency average after a random factor from 1 to 2 |
| Measuring an avoided node | Real reads: four a second to each of three slow nodes are 0.2% of a generator's checks | Discarded copies, from the same budget |
| A retry beyond its budget | Failing at once would end an export at the first burst of refusals | It waits a second longer, and fails only if its timeout does not allow that |

The bucket starts with 16 hedges. With a full one, a new client would send each of its first 256 large reads twice.

## Measurements

`bench payments --profile smoke --scale 0.0001 --rate 500 --warm-up 10s --duration 15s --consumers 10 --scenario slow-node --faults FAULT`,
with barrier reads, on three nodes of a busy machine. One run each, without a violation.

| Fault | Late checks of 7,500 | Slowest check, ms | Slowest write, ms |
|---|--:|--:|--:|
| `pauses` | 0 | 18 | 72 |
| `delay` | 24 | 199 | 209 |
| `bandwidth` | 68 | 520 | 466 |

All of these late checks were in the fault's first second. An earlier 36 s run with `bandwidth` had 218 of 18,000. The probable cause, which was
not traced: a check reads the vertices of its own payment, and once that entry is in the followers' logs, only the slow leader can tell whether it committed.
