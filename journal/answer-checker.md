# Checking every answer of the benchmark

## Problem

A 5-minute run at 100,000 payments/s has 120M traversal answers. A write in flight may be visible or not. The hottest
account gets 1.3% of the transfers, 270 a second, so one read that spans a 1 s outage overlaps 270 writes on a single
list. The generator has about 60 us per payment for everything.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Keep whole answers | Estimated 400-800 B per payment for the two vertex sets alone: 12-24 GB | Not built |
| Keep a hash, try every subset of concurrent writes | 2^270 for the case above | Not built |
| Keep a hash, take the commit order from the stream | 271 versions of that list | Chosen |

The stream supplies only order and "saved by" times. Content comes from the seed, and each change is checked against it.
This also removes the need for generators on different machines to exchange anything.

Two-hop answers still multiply: up to ten second-hop lists, each with its own versions, and the hash of a union does not
decompose. A 128-bit Bloom filter of the answer is about half full at 100 vertices, so a version that is k edges off
passes with probability about 0.5^k, and each list is filtered by itself.

## What failed

- The Bloom filter alone was not enough. On a graph of 200 accounts with requests delayed by up to 1,500 payments, 1 of
  12,000 answers exhausted a million steps: when the same few accounts fill every list, most versions pass the filter.
  Skipping repeated partial unions, and taking the lists with the fewest candidates first, left none undecided.
- Two tests that corrupt answers found 499 of 500 and 37 of 38. They gave a payment's write and its reads the same tick,
  so an answer without the payment's own edge was legal. With separate ticks all are found.
- Short probes cannot include the failover: 200 ms of outage is 2% of a 10 s run, against a limit of 0.1%. The search
  probes with the rack already down, and only the full runs kill it.

## Checking time

After an overloaded run the check took minutes. A synthetic run showed why: 30M payments at 100,000/s, scale 0.05, and answers
generated from the model at a random instant of their interval. On 8 cores of a VM, single runs:

| Latency of every request | CPU per risk check, before | After |
|---|--:|--:|
| 20 ms | 38 us | 18 us |
| 5 s | 1,154 us | 79 us |

In 5 s the hottest list has 1,350 versions, and each answer selected the edges of each version again. Now the hash of a
one-hop answer is cached per version, the neighbors of every version are in a table (about 1 GB for this run), a union is
extended and undone instead of rebuilt, and a cycle search stops looking for a truncated version once it has one. The four
changes were measured only together. Building the model takes 4 to 10 s. One of 4M answers at 5 s was undecided.

`--find-max` treated one failed 10 s probe as an upper bound, so one pause of the machine capped the search. It now repeats
a failed probe.

## Lagging reads

A `relaxed` answer promises a lag for each shard that it read. Allowing `max_lag_ms` for every answer would check no reported lag, and allowing an answer's
greatest lag would hide an understated one behind another shard's. So the log keeps each shard's lag, in about 2 bytes, or one number if all are equal, and the
model knows each vertex's shard. An acknowledgement no longer bounds an in half; only its delivery does.

A server that reported a quarter of its true lag gave 1,625 wrong answers of 88,000 in 10 s. The unchanged server gave none of 275,000 through a rack restart.
