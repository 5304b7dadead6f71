# What an import must know about earlier imports

The matching of stored rows and the search for types that this entry describes were replaced; see `import-batches.md`.

Outside checks found that the importer judged each file alone. It reset stored timestamps, wrote edges that a TTL deleted
at once, gave one property two types, and derived edge keys from row indexes. So two files that began with the same payment
lost one, and removing a rejected row doubled every later one.

## Derived keys

| Option | Why not |
|---|---|
| The hash of the fields alone | Two equal payments become one |
| Hash and file name | A corrected copy under another name doubles everything |
| Hash and a hash of the whole file | Any edit doubles everything |
| **Hash and the number of equal earlier rows in the command** | Chosen. Equal rows of two commands cannot be told from a repeated import; that case warns |

The counts are in a hash table in a mapped temporary file, so the heap stays constant.

Stored edges still have keys with a row index. Refusing such a file would have left its owner only deletion and a new
import. Looking up each row's old key would miss rows that have moved, and listing each source's edges per row is quadratic
for a hub. So a sample decides whether there are any, and only then one snapshot read pairs the n-th equal row with the n-th
stored key. The limit: a file of more than 2,000 rows that shares less than about 0.1% of them with an old import, away from
its first and last row, can escape the sample.

## Timestamps

Omitting `timestamp_ms` keeps a stored timestamp, but gives new edges the time of the import, which puts undated history into
every "last 24 hours" window. `MAX` with 0 moves timestamps before 1970. Hence the merge `KEEP`.

## Types

A schema in the cluster would be exact, but every write would pay for it. The import samples instead. Its first sample, the
edges of the file's own endpoints, finds nothing when a file has only new cards and merchants, so it also scans other vertices.
The cost is that an import now needs the `read` role.

## Cost and checks

Dry runs of 3M rows on four cores of a busy machine, alternating with `6aa9e70`, in seconds:

| Keys | Before | After |
|---|---|---|
| From a column | 3.41, 3.25, 3.23 | 3.58, 3.39, 3.34 |
| Derived; the first pass now hashes every row | 4.28, 4.01, 3.99 | 5.35, 4.95, 5.17 |

After `6aa9e70` had imported amlsim's 117,805 transfers with derived keys, importing them again left all unchanged, also with the
first four rows removed. 74 variants of a CSV sample gave no crash and no misread.

For 0.3.0, 271 variants of four samples (CSV edges, CSV vertices, JSON Lines and Neptune) gave no crash and no misread, and each
rejection named its cause. The derived keys must be removed from the output first, because they hash the text and hide other differences.
