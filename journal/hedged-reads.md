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
