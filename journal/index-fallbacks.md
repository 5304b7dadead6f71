# When the index cannot answer

## Problem

[On 27 machines](fleet.md#the-second-run-did-not), 1.28M requests timed out and 1.08M were refused, while two index nodes were at the limit of their network and the replica nodes had a fifth of their cores idle.
A tester also showed that one slow link of the only index node failed every indexed read. The rules were inconsistent:

- A lagging index ran 32 reads per loop on the shards, and refused the others after 200 ms, although it would soon have answered them.
- Reads of an unready index, and failed forwards, ran on the shards without any bound.
- A client used the shards only if no index node was ready, and sent every retry to an index node.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| The bound | A constant: 32 per loop are 130 reads a second across an 80 ms round trip. A latency target: [that refused work before](admission.md#only-the-loops-own-cpu-may-reduce-the-window). Slots without expiry: one shard without a majority would take them all | A window that grows on demand, and halves while a shard's majority needs a congested node. That delay is the harm that the bound must prevent |
| A read beyond it | A refusal: the client then sends a check as four requests, at a lower priority | It waits for up to a second, and returns to the index if that catches up |
| An index node at its limit | It reports itself unready: the other one would get twice its capacity, and they would alternate | The client sends the shards only the excess |
| A read on a starved connection | Abandoning it after 2 s: a read that needs 7 s would start three times, and miss a timeout of 10 s | One more hedge, on a replica, unless the client's reads are usually that slow |
| An index node with a slow link | A rule in each client | The node stops advertising its index, but only while its peers are faster and not saturated |

## Measurements

Three index nodes and three replica nodes with two loops each, on ten cores; 600,000 edges, 3,000 `production` payments/s and one rack down. For 40 s, `tc` limits what each index node sends on its
accepted connections to 80% of what it sent before, with a queue of 400 KB. Each line is one run, the first two beside a run of the old build on other cores. None had a violation.

| Build | Failed reads | The old build beside it | Check p99 per second under the limit | Reads that the indexes executed, of 840,000 |
|---|--:|--:|---|--:|
| The bound, retries after refusals on the shards, and a limit on each node's backlog | 31,227 | 85,625 | Timeouts | 1.6M; the old build 2.0M |
| Also the shards for reads that are a second old | **0** | 83,025 | 1.0 to 2.0 s | 1.06M |
| Also the fixes after the run on 27 machines | **0** | Not run | 1.0 to 2.1 s | 1.05M |

| One index node whose peer traffic is delayed; 400 reads/s with a timeout of 1 s | Failed of the first 6,000; of the next 4,000, at 120 ms each way | At 300 ms |
|---|---|---|
| Release 0.4.0, from the tester's report | Not reported; 3,960 | Not reported; 4,000 |
| Both steps above | 2,497; 218 | 64; 0 |
| Also a wait that includes the round trip | 0; 0 | 37; 23 |

The last 23 were not traced. These runs shared busy cores.

## Wrong guesses

- **That a congested link delays all its connections alike**, so that a limit on the backlog suffices. It drops packets, and single connections starve for seconds. The client gave such a connection up after a second and
  moved its reads to the other index node, which executed them again, until they timed out. Most of the gain comes from that case.
- **That the median peer shows congestion.** The first window followed it. On 27 machines with a rack down, [the slowest survivor was flooded](bugs/index-excess-floods-a-survivor.md) while the window stayed open.
- **That a read which is a second old should stay on the shards.** When those were the congested part, it was refused there until its timeout.
- **That the shards are the faster way after 200 ms.** Over a slow link, each of their hops needs the round trip that the index was about to complete.

## Cost

With a rack down, a pause of a survivor stalls every index node. After 500 ms the clients now turn to the shards, which are stalled too, and whose read path is not compiled yet. After six pauses of 0.7 s,
the worst second's check p99 was 0.8 to 2.4 s, against 0.8 to 1.9 s in the old build. No request failed in either.

When the last index becomes unready, the window needs a second or more to grow, and reads wait or are refused meanwhile. While no index is ready and a shard depends on a congested node, the window is 4 for the reads of all shards. The Python client has none of the new rules, except that it leaves a node that stops advertising its index.
