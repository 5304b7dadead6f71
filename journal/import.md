# Import and export

## Two passes

A column must have one type for the whole file, in constant memory. Inferring from a sample fails when
the first fraction is in a late row, after earlier rows were written as integers. So the import reads each
file twice. The first pass also finds bad encoding, truncated gzip and unbalanced quotes before anything
is written. It costs about as much time as the second, and it excludes pipes.

For a mixed column there were two options. Falling back to strings loses nothing, but one `n/a` would make
every sum over `amount` an error. The majority type wins instead, and the other rows are rejected visibly.

## Order and resumption

Each partition of a shard has one request in flight, so the last row of a key wins. Progress is saved at a
barrier every five seconds, which makes the totals the only state to store.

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

## Speed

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

## Public data

amlsim (20,000 accounts, 117,805 transfers) and air-routes (3,749 vertices, 57,645 edges) import with no
rejected row. Account 280 has its known 2 transfers out, 2 in and 10 accounts at two hops. For each data
set, 150 random shortest paths and 150 cycle searches of up to 6 hops equalled a breadth-first search over
the CSV file.
