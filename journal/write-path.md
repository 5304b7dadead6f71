# Write path: log format, pending state and outcomes

## Problem

A payment is evaluated once, applied six times and written to six logs, within a budget of about 150 µs that its risk
check and deliveries also use. At 100,000 requests/s a 5-minute window holds 30M outcomes, three times.

## Decisions

The rejected options were compared by estimate, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Label in the record header | A 3-byte pointer into the `Change` | A second copy: 5 to 9 bytes per change for the benchmark's labels |
| Pending state | A ring by sequence whose hash chains end at the first applied sequence, over the entries' own bytes | A `HashMap` of copied keys: allocations and a removal per change, and an undo log for atomicity |
| Outcome key | 128-bit hash | The id itself: 22 to 1,024 bytes in the log, the table and the snapshot |
| Outcome index | 256 partitions, rebuilt one at a time; expiry leaves stale slots | One table: a rehash of 470,000 slots on the loop. A table per minute: 5 cache misses per look-up |
| Index on followers | Maintained | Built at election: saves one cache miss per apply, and adds tens of ms per shard to a failover |
| Outcome expiry | A logged cutoff | Each replica's own setting: snapshots would differ if settings do |
| Request parsing, until [the import work](import.md#towards-1m-edgess) reversed it | Generated protobuf | A validating byte-level decoder: saves at most the first two rows below |

## Measurement

One thread ran all steps for 2M new `paid` edges between two shards (16-character keys, three properties, 300,000
sources, skewed targets, all in the delta), timing the second million. Three runs, ZGC, on a 32-vCPU VM with a load
average of 45, so the times are high.

| ns per edge | 1 per request | 10,000 per request |
|---|--:|--:|
| Parse the request | 908-1,052 | 616-833 |
| Validate and encode | 665-797 | 1,057-1,369 |
| Deduplicate and evaluate | 3,120-3,558 | 2,216-2,714 |
| Apply the out half (3 replicas) | 1,105-1,136 | 1,398-1,661 |
| Encode and evaluate the mirror | 873-982 | 542-682 |
| Apply the in half (3 replicas) | 1,577-1,766 | 1,204-1,392 |
| Payload bytes, source + target | 216 + 183 | 163 + 162 |
| Outcome bytes in memory | 44 | 1 |

That is 14-15 µs per payment without Raft, disk and network. Evaluation is the largest single step.
Batching saves little here: its gain is in messages and entries.

## In a running cluster

That loop keeps its state in cache, and a node does not. In a quarter of the `box` profile (8-core VM, 3 nodes, 16 shards,
12,000 payments/s offered, which overloaded at least one run), the write path without the graph store's apply took
about 9% of a node's CPU samples, or 27-38 µs per payment. The profile is flat: no method exceeds 0.8%.

Two changes were measured together, alternating three times; their own frames separate them. Figures are % of samples.

| | Before | After |
|---|---|---|
| Outcome index, filled in batches of 16 so that cache misses overlap: the slot access | 0.70, 0.67, 0.66 | 0.35, 0.29, 0.36 |
| Outbox as one buffer per pair instead of three objects per mirror: the append | 0.35, 0.45, 0.49 | 0.21, 0.31, 0.29 |
| The same: handling an acknowledgement | 0.30, 0.42, 0.33 | 0.21, 0.23, 0.22 |
| Whole write path | 8.81, 9.80, 9.54 | 7.44, 8.84, 9.44 |
| Server µs per payment | 436, 375, 287 | 388, 299, 330 |

The gain is about 2-3 µs per payment, far below the noise of the total. The expected drop in garbage collection did not
show (1,155, 1,061 and 777 samples before; 1,995, 451 and 785 after). The largest remaining item is parsing and
validation: 1.5% of the main job, and 7.5% of a bulk load.

## Wrong first guesses

- `duplicate` cannot be "an outcome was found". The coordinator retries after a failover, and would report a request
  that the client sent once as a duplicate. The outcome therefore stores a random id of the submission.
- A limit on the request does not bound the entry: twenty increments of a 1 MiB element log 40 MiB of images. Hence
  the limit of 16 MiB per shard and request.
- Refusing puts at `memory.limit` is not enough. Checkpoints follow the log's growth, so the refusal would have been
  permanent. A node near the limit now requests checkpoints. The test of that recovery then found that an empty outcome
  table kept its last block.

## Known gap

Outcomes are per shard, so a reused id is not detected in a shard that the first request did not reach. Detection
would need a third commit, in a shard chosen by the id, whose failure would then block writes to healthy shards.

## A second pass

The floor for one imported edge, by estimate: six applies of about 10 cache lines each, at the measured 25 ns per overlapped
miss, are 1.5 µs; the look-ups 0.4 µs; zstd on a warm core 0.7 µs; copies, sockets and files 1.5 µs; and about 10,000
instructions 3 µs. That is 7 µs, against 23 µs before this pass. The larger changes are in [packed-entries.md](packed-entries.md).

A scratch program ran validation, evaluation, compression, apply and mirrors for 3M imported edges on one thread with 8 shards.
Builds ran side by side, one to four times each, and times are scaled by the time that building the requests took. Differences
under 5% are noise.

| ns per edge, cumulative | Validate | Evaluate | Close the entry | Apply both halves once | Evaluate the mirror |
|---|--:|--:|--:|--:|--:|
| Start | 610 | 2,010 | 880 | 1,970 | 730 |
| Packed entries and shorter insertions (closing, apply); no row look-up for a source with edges, no merge for new properties, a flat ring of pending changes (evaluation) | 610 | 1,510 | 1,080 | 1,630 | 690 |
| Canonical ids not copied (validation); pending in halves indexed only on demand, pending vertices consulted only if the store lacks them (both evaluations) | 560 | 1,410 | 1,080 | 1,550 | 430 |
| Properties copied once and patched; varints written as one word | 560 | 1,350 | 1,080 | 1,460 | 410 |

With three replicas that is 7.8 µs. The same code takes about 12 µs on a saturated `box`, and the compilers, sockets, files,
collector, page faults and checkpoints add 7 µs.

| Tried and dropped | Result |
|---|---|
| Default inlining, default trap limits, or the serial collector | None beyond noise |
| Prefetching 96 mutations instead of 32; two hash slots instead of five; second buffers of 256 bytes | None |
| Loading the pending bucket before the store's look-up, to overlap the misses | None: still 0.7% of a node's samples |
| Delta blocks of 4 KiB | 9% of an apply, but a look-up in a short list scans twice as much |
| Writing the client's request identity without a protobuf builder (kept) | 0.27 to 0.25 µs; a third was expected |

The client's unanswered calls moved from a linked hash map, which took 21% of a generator thread at 1.4M writes/s, to blocks of
128. That change was not profiled again.

### The main job gained nothing

`bench payments --profile box --scale 0.015 --rate 45000 --scenario steady`, with a profiler on three nodes for 8 s. Figures
are % of samples; there were two runs before and one after.

| Part | Before | After |
|---|--:|--:|
| Checking that endpoints exist | 0.90, 0.79 | 0.25 |
| The rest of the evaluation | 3.41, 3.31 | 3.16 |
| Outboxes and links | 1.00, 0.85 | 0.85 |
| The rest of the apply | 8.66, 8.36 | 8.50 |
| Packing, and unpacking for streams | 0.03, 0.01 | 0.36 |
| Coordinator and mirror calls | 3.18, 3.32 | 3.76 |
| Total | 17.2, 16.7 | 16.9 |

Deferring the followers' outboxes was expected to save 0.5%. It replaced three cold lines of an outbox by three of the link and
the queue of entries. What remains is a chain of cache misses per entry, through the state of its shard and of its pair of shards.
Not tried: keeping all links and channels of a shard in flat arrays, and prefetching for all entries of a cycle together.
