# Named batches instead of matching stored rows

An import of edges without keys compared its rows with stored edges to guess which were already there. That mechanism caused 27 bugs and
still merged two equal payments of two files, because the bytes cannot tell an overlapping export from the next day's file. The user can.

## The rule

A derived key hashes a batch name, the exact fields and the number of equal earlier rows. An import without a name is accepted only if the
label has neither edges nor a batch, or if it repeats the label's first import. One compare-and-set in the metadata group decides between two that start together.

| Question | Chosen | Rejected |
|---|---|---|
| Which stored edges count as an earlier import? | Any edge of the label. The importer asks with the search for [types](#types), which ends at the first edge | Only keys that look derived: that reads every edge of the label, and guesses again |
| Do backups and exports carry the records? | No. A label with edges and no record refuses, so a lost record costs one `--batch default` and never a row. The same holds after an upgrade or a lost metadata group | Two more formats and a rule to merge records, to save one option |
| What is recorded? | Per label: the fingerprint of the first import, and the 10 newest names for the error message | One value per batch: hourly batches would grow the metadata that every node caches, and no decision needs them |
| What is "the same files"? | The rows in any order, and the absolute paths | Rows alone, or with file names: `monday/fares.csv` and `tuesday/fares.csv` with the same single fare would merge |
| What is the first batch called? | `default`, and `legacy` for the keys of 0.2.0 and 0.3.0. An empty name is refused | The empty name: `--batch "$UNSET"` would merge silently, and new JSON data would inherit keys that ignore `""` and the spelling of decimals |

`default` and `legacy` have the same keys for CSV, so confusing them does no harm there. A progress file of an earlier release resumes in `legacy`.
Rows of 0.1.0 and those that `--equal-values` matched are no longer recognized.

## Types

The plan was to take types only from the schema, the files and `--type`. The schema is optional, though, and without one a day's file with the
code `0742` stores strings and the next day's stores integers, which no filter matches together. A bounded sample of the stored edges came first, and
[missed rare properties](bugs/import-sampled-edges-miss-type.md). Now `SearchEdges` scans one shard's out halves of a label on its leader, in pages of 200 ms, and the importer
drives all shards in rounds until every property has a value. It shares `RowCursor` with the schema validation. That validation itself needs a candidate schema and the role `admin`,
and the scan for TTLs cannot end a page inside a list. Refusing every undeclared property of a label with edges would have needed no scan, but options for each day's file.
Recording the types of imports was the alternative; it would miss what applications wrote, and everything after a restore.

## Damaged keys

Rejecting only the affected rows was the old treatment of `NULL`. It is wrong for `4.00012E+15`, where the file itself is damaged, so the first pass refuses the import.
`12e34` is accepted, because short hexadecimal ids often look like that. A spreadsheet that keeps 16 digits replaces the last with 0, which no single key shows;
the check refuses a column whose long keys all end with 0, from two distinct keys on. That is a false alarm for 1% of files with two cards, and 0.1% with three.

## Policies in exports

The import sets them before the rows, without `confirm_deletes`. Setting them afterwards, as a restore does, needs that confirmation, and an import's
target may hold other data that it would delete. Rows that have expired by the export's own TTL are written and expire; rejecting them would make nearly every such import exit with 1.

## Measurements

2M keyless edges between 300,000 vertices, one node with 4 shards, four cores for the importer, on a machine with a load of 30 to 40 on 32 cores.
Release 0.3.0 and this change ran alternately, in seconds:

| | 0.3.0 | After |
|---|---|---|
| First import | 35.3, 40.6, 40.6 | 15.7, 18.2, 14.5 |
| Its repeat | 32.0, 37.8, 36.8 | 10.0, 10.2, 8.4 |
| One row with a new label and property, afterwards | 13.0, 13.6, 13.3 | 3.1, 2.8, 2.4 |
| Dry run with `--key`, which shows the cost of checking every key | 3.5, 3.6, 4.2 | 4.1, 5.0, 3.9 |

164 variants of three samples (CSV edges, JSON Lines and Neo4j vertices) gave no crash and no misread, and each rejection named its cause.

An import of one row with default options, into one node with 2 loops, 16 shards, 10M vertices and 5M edges, at a load of 45 to 57 on 32 cores: 10.4, 10.6 and 8.8 s with a new label;
14.1, 14.6 and 9.9 s with a new property of the 5M edges' label; 1.9 s (one run) with a property that they have.
