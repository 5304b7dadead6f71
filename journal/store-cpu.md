# CPU per payment in the store

## Problem and method

On `box`, list reads cost 56 µs per payment and the six applies 38 µs, against a roofline of 20 + 8.

`StoreBenchmark` runs the workload's own data and requests on one thread with one loop's 8 replicas of
470,000 edges, with `conf/jvm.options`:

```sh
java $(grep '^-' conf/jvm.options) -Xms700m -Xmx700m -cp 'testing/target/test-classes:cli/target/lib/*' \
  io.raftgraph.testing.store.StoreBenchmark /tmp/scratch
```

It reads 16.4 lists and 195 edges per check, because two hops stand for the cycle search. It prints a
hash of all output, which was equal for every version below.

The speed of one vCPU of the shared VM varied by 70% within a run. So each round also reports the time
that building its requests took (20-35 µs), and the table gives multiples of that reference. Versions
ran at the same time on different cores. Each figure is the middle of at least three rounds;
differences under 0.1 are noise.

| Version, cumulative | Reads | Applies |
|---|--:|--:|
| Before checksums | 2.35 | 0.89 |
| Checksums, location cache, lazy snapshot, prefetch by limit, encoded queue, pool | 1.75 | 0.70 |
| `EdgeRun`, `Unsafe` instead of `VarHandle`, range ends loaded first | 1.65 | 0.67 |
| Snapshots mapped in huge pages | 1.60 | 0.66 |
| No read of the edge after the limit, or of layers before the window | 1.50 | 0.62 |

| The last version with one difference | Reads | Applies | Load, µs per half |
|---|--:|--:|--:|
| None | 1.50 | 0.62 | 1.6-2.1 |
| No location cache | 2.05 | 0.69 | 1.8 |
| `malloc` instead of the pool | 1.58 | 0.71 | 2.7 |
| Delta blocks of 1 KiB (5% more memory) | 1.58 | 0.66 | 2.1 |

The load took 2.5-3.0 µs per half before.

## Wrong guesses

- A tight loop per run of edges was expected to halve the reads, and gained 6%. A list yields 12 edges
  on average, so the fixed cost per list dominates.
- Cold code: ten times larger cycles changed nothing. Neither did `-XX:InlineSmallCode=1000`,
  `-XX:UseAVX=2`, `-XX:+UseTransparentHugePages` or the default trap limits.
- Huge pages for snapshots were expected to save a third of the miss time. The gain is within the noise.

## What remains

A list costs about 2.4 µs. A quarter is the prefetch loop waiting for memory, a fifth is computing
its addresses, a seventh is the runs, and the rest is opening the list and merging layers, with no
method above 3%. In an apply, a quarter is the prefetch loop and a tenth is encoding.

A cache of encoded results would skip most of this. It was not built: by arithmetic it needs 14-28% more
memory per leader to save about 5% of server CPU, and it is empty after a failover, when CPU is scarcest.
[A cache of list heads](list-head-cache.md) was built later.

## Memory

A snapshot of the workload takes 130 B per edge with vertex properties and checksums, and a delta that
holds a whole shard 225 B. A replica that has grown by a seventh since its checkpoint takes 154 B,
without outcomes and the location cache (4 B per edge at this size, 0.2 B for a full shard).
[Packed indexes](snapshot-checksums.md#recovering-the-bytes) later saved 4 B per edge.
