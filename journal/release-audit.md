# Auditing the release as a user

## Problem

The tests share their authors' assumptions: they ran as root, took their expected answers from models in this
repository, and sent lifecycle requests through one interface each. The audit used the release archive of a5360a3,
an unprivileged user, and scripts outside the repository that were written from the documentation.

## Checks that found no wrong answer

| Check | Size |
|---|---|
| Import of air-routes and AMLSim | 61,394 and 137,805 rows, none rejected |
| Shortest paths against a breadth-first search of the files | 1,000 airport pairs, 300 account pairs |
| From each of AMLSim's 945 marked accounts: the shortest cycle, the nearest other marked account, and all cycles of up to 5 hops with rising timestamps | 700, 940 and 3,239 paths |
| Random writes, deletes, filtered traversals, aggregates and pages over HTTP, against a Python model | 21,344 traversals |
| Restore from 64 into 6 shards, then import of an export of the same graph | All 199,204 rows unchanged |
| Erasure of a vertex with 2M edges while its leader is killed | 4,000,001 deletes without a before-image, in 46 s |
| Three sample files, saved in 193 other ways | No silent misread; each refusal names its cause |

## Defects

| Defect | Change |
|---|---|
| `write --vertex V --delete --properties ...` ignored the properties and deleted the vertex with its edges | Each kind of mutation lists its options, and any other is a usage error |
| Outside systemd, the data directory had the default permissions, so other local users could read it | The node creates it with mode 0700 |
| Erasure and `delete_edges` needed JSON or generated builders | `--erase`, `--delete-edges` and two methods of `Mutations` |
| After `OUTCOME_UNKNOWN`, `write` advised a retry with a request id that it had not printed | It prints the id |
| A denied file access printed a Java class name. Tests as root never met one | `FileErrors` |
| Adding a node logged a network warning | `LinkMonitor` warns only of a relay that lasts 5 s |

## Wrong guesses

- An unprivileged node was expected to fail at thread priorities or `SCHED_IDLE`. It only prints one JVM warning.
- Much duplicated logic was expected, because a search by line shape lists 467 pairs. The 200 largest are nearly all
  field lists, option declarations and parameter lists. A search for 42 equal tokens lists 17.
- A search of the bytecode for uncalled members must include `comparisons/`, which is outside the default build and is
  the only caller of several methods of `bench`.

## Second search for duplicates

The pairs beyond the 200 largest were listed module by module, and the token search was repeated with 30 tokens.
Those pairs were judged by their locations: fields, getters and option declarations. Merged: the check of a request's shard
number, the isolation of a simulated machine, the cluster of three write tests, and a copy of `CommandResult.run`.
`FollowerStatus` had no caller outside tests.

| Left as it is | Reason |
|---|---|
| Five `ReadOptions.from` methods, two `StartPosition.applyTo` | The generated request classes share no interface |
| `PaymentRun.growHeap` and `HeapWarmUp` | They share only the allocation of arrays, and `bench` may not import `server` |
| The binary searches of `Segment` and `PositionArray` | One is generic; the other reads a `long[]` on the hot path |

## Commands of the documentation

They ran again from a fresh clone, as `nobody`, on other ports. `bin/package` printed a path that was wrong outside the
checkout. The example of `admin force-leader` had no `--address`, so it could name a dead node. The JVM's `[error][cds]`
lines at a start with the class archive were not documented.
