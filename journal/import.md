# Import and export

## Two passes

A column must have one type for the whole file, in constant memory. Inferring from a sample fails when
the first fraction is in a late row, after earlier rows were written as integers. So the import reads each
file twice. The first pass also finds bad encoding, truncated gzip and unbalanced quotes before anything
is written. It costs about as much time as the second, and it excludes pipes.

For a mixed column there were two options. Falling back to strings loses nothing, but one `n/a` would make
every sum over `amount` an error. The majority type wins instead, and the other rows are rejected visibly.

## Order and resumption

At first each shard had one request in flight, so that the last row of a key wins, and the hottest shard set
the pace. More partitions per shard would have shuffled timestamps, which makes inserts into long lists slower.
Now a shard has up to six, and a request waits only for an earlier one that names the same element.

Progress is the totals through one row, saved every five seconds. That was a barrier; now the save follows when
the requests through that row are answered. Neither change was timed alone.

The first import of air-routes reported 2,046 of 3,749 new vertices as updated: their edges had overtaken
their rows and created them. The import now flushes after each file.

## What file variants found

191 variants of a CSV, a Neptune and a JSON Lines sample produced no crash. They found:

- A column of `$5` values, or of numbers in JSON strings, became strings without a warning.
- An empty JSON string was dropped.
- A capitalized Neptune header changed property names.
- A JSON array got a message about CSV headers.

A unit test found that CSV syntax errors named a line relative to the header. All are fixed. Unicode
normalization is deliberately not applied, because keys are compared exactly. A totals row that has a key
is still imported as a vertex.

177 variants on the parallel importer found no crash and no new misread. Two silent cases now cause a warning:
that totals row, and keys that a data frame wrote as `12.0`.

330 variants of five samples, now with a Neo4j edge file, found no crash and no misread in the rewritten parser. Three
messages were improved: a JSON line with `NaN`, as Python writes it, now names the token; a spreadsheet's serial date
got advice that would have put it in 1970; and a short row "had 1 fields". Two documented results remain. Without `--key`,
another spelling of a value (`1.2505E3`, `TRUE`) gives another edge key; hashing parsed values instead would change
the keys of earlier imports. An empty `:TYPE` gives the default label.

243 variants of four further samples found no crash and no silent misread. The only unambiguous form that was rejected, the minus
sign U+2212, is now read. `(20.5)` and `20.5-` still reject their row.

## Speed of the first version

Rows of seven columns, on 16 vCPUs that other work shared.

| Measurement | Result |
|---|---|
| Dry run of 3M rows, quiet machine, four runs | 5.7-7.3 s: 1.3 s start, about 2.3 s first pass, 2.3-3.1 s second pass |
| Import of 3M edges into 6 cold nodes of 2 event loops, oversubscribed machine | 26 and 29 s; 11 µs of importer CPU and 60-64 µs of server CPU per edge |
| Import of 4M edges into 3 warmer nodes, oversubscribed machine | 31 s; 7.8 µs and 25 µs per edge |
| Export of 4.2M edges with gzip, 512 MB heap | 15 s |

The target of 1M edges/s is not met, and the cluster is the limit. Its largest costs were applying changes
(36%), garbage collection (15%) and compilation (8%). The importer's one parsing thread would become the
limit at about 0.6M rows/s over both passes; going further needs parallel parsing.

- Encoding requests took 19% of the parsing thread, and moved to a pool.
- FastCSV's strict parser used 1.9-2.2 s of CPU for both passes over 4M rows, against 2.5-2.8 s for the
  relaxed one. The relaxed one stays, because only it reads `a, "b,c"` correctly.

## Towards 1M edges/s

Rows have seven columns: three keys of 16 random characters, a rising timestamp (5% late) and three properties.
Both endpoints are Zipf 0.8 over one vertex per 15 edges, and the import creates them. Clusters are new, so the
times include compilation. Single runs of 8M rows with a profiler: 3 nodes of 2 cores and the importer on 2, in one VM.

| Step | Edges/s | Server µs per edge | Its own frames, % of a node's samples |
|---|--:|--:|---|
| Start | 91,000 | 49.7 | |
| Validation on bytes, without generated messages | | | 8.1 to 2.9 |
| Changes decoded in their known field order | | | 3.3 to about 1.2 |
| [Compressed entries](entry-compression.md), parallel parsing, deeper pipeline | 114,000 | 40.9 | |
| Prefetched look-ups, together with the store's faster apply and fewer page faults | 177,000 | 27.7 | Look-ups 8.8 to 8.1, which is 3.6 to 2.2 µs |

On `box`, 30M rows took 44.9 s (0.67M edges/s, with a profiler on one node and on the importer, and still with the
barrier). The servers used 26.4 µs per edge and the importer 4.8 µs. The target is missed. The remaining costs of a node:

| Part | % of samples |
|---|--:|
| Applying to the store | 31 |
| Evaluation of both halves | 12 |
| zstd | 11 |
| Compilers; besides, 12% of all samples ran interpreted or C1 code | 7 |
| WAL and segments | 6 |
| Validation | 4 |

The loops of that node were busy for 18 to 26 of the 45 s. Nothing is written during the first pass, and one hot shard
stalls the reader once its six requests are unanswered.

**Parallel parsing.** One thread cuts the text at record ends, for which it looks only at quotes; others parse the chunks
with the same library as before. Guessing a boundary and retrying was rejected: it never ends on a file whose line
breaks are mostly quoted. A dry run of 8M rows on 8 cores went from 9.1 s to 3.9-4.7 s, or 6.0 s with ISO timestamps.

What did not help:

- A fixed young generation, huge pages and compact headers for the importer: within the noise (3.7-5.1 s).
- Loading the benchmark's data in time order was considered and not built. The time-ordered file spent 30% of its
  samples in apply, against 33% for the loader's order.

## The second attempt at 1M edges/s

`ImportBenchmark`, in the test sources of `testing`, generates the file described above and times the import from its launch,
which follows the creation of a `box` cluster at once:

```sh
bin/raftgraph --version && mvn -q -pl testing -am test-compile
java $(grep '^--' conf/jvm.options) -cp "$PWD/testing/target/test-classes:$PWD/target/lib/*" \
  io.raftgraph.testing.bulk.ImportBenchmark /tmp/transfers.csv
```

Each pair of commits ran alternately on an otherwise idle machine. Every run created all 30M edges.

| Commit | Edges/s | Server µs per edge | `a5360a3` on that machine: edges/s | µs |
|---|---|---|---|---|
| `8287fda`: packed entries, cheaper evaluation, lazy fields | 991,000; 978,000; 911,000 | 19.6-21.7 | 604,000; 835,000; 833,000 | 23.1-33.2 |
| `0272a4d`: all changes | 1,016,000; 1,055,000; 1,061,000 | 18.8-19.7 | 613,000; 797,000; 818,000 | 24.0-32.9 |

The first run on each machine was that of `a5360a3`, and probably paid for the first touch of the machine's memory. The target
is met with a margin of only 2 to 6%, which a contended host removes.

The servers' CPUs were saturated during the second pass and idle during the first. Most of the gain came from
[packed entries](packed-entries.md) and [a cheaper evaluation](write-path.md#a-second-pass). The rest shortens or uses the idle time.

| First pass over 30M rows on 8 cores, from launch | Seconds | CPU seconds |
|---|--:|--:|
| Before | 5.7 | 25.6 |
| A chunk without quotes is split by `indexOf`, and its fields become strings on demand | 4.1-4.4 | 17.3-18.2 |
| The parsing threads also decode the UTF-8 | 3.7-4.1 | 19.0-20.8 |

The last step was expected to save a second, but the parsing threads became the limit. The JVM's start takes 1.1 s.

**Compilation.** C2 needs 10 s of CPU per node, and the saturated loops starve it: 11.6% of a node's samples ran C1 code. A founding
node now runs synthetic writes in memory while it is idle. That share fell to 4.4%, and the disk reached its full rate about a
second sooner. Restarts skip it, because its effect on a rack restart under load was not measured.

Postponing checkpoints until an import ends would save an estimated 5% within the measured time. It was not built: at this size it
only moves work past the end of the measurement, and it costs memory and restart time.

## Edge files without vertex files

A Neptune or Neo4j edge names its endpoints without labels. If a command has no vertex file, the label index is now filled
from the cluster's snapshot streams. A label scan would be lighter, but it needs the labels that are being looked for.

## Public data

amlsim (20,000 accounts, 117,805 transfers) and air-routes (3,749 vertices, 57,645 edges) import with no
rejected row. Account 280 has its known 2 transfers out, 2 in and 10 accounts at two hops. For each data
set, 150 random shortest paths and 150 cycle searches of up to 6 hops equalled a breadth-first search over
the CSV file.

The parallel importer repeated this with the same result, with the air-routes edges in a command of their own.
