# Repeated Cypher transactions

## Problem

After a lost reply, Neo4j's Java and JavaScript drivers run a transaction function again, and browsers send a POST again. An increment or a keyless `CREATE` is then
applied twice. The native deduplication does not help: the repeat runs its statements on the first attempt's result, so its mutations, and even their shard, can differ.

## Options

| Option | Result |
|---|---|
| Pass the client's id as the `request_id` of the commit | A conflict is a remembered outcome, so a driver's ordinary retry would get `REQUEST_ID_REUSED`. That check is also skipped while the home shard is down |
| Answer the repeat with success | Its rows and counters were computed after the first attempt's writes, so they would be wrong. Storing the first result costs up to 64 MiB per id |
| Recognize a repeat without an id | Not built; see below |
| Let at most one attempt per id write, and give the others an unknown outcome | Chosen. It is what the Python driver's `IncompleteCommit` tells its caller |

## The protocol

The log of a shard already has write-once registers that expire: the claims of request ids. So `TransactionClaim` needs no new format, and works at feature level 1.

1. Before its first write, an attempt sets the *owner* of turn 0 of the id to a random number.
2. If it then applies nothing, it sets that turn's *verdict* to released, before it reports its error.
3. An attempt that finds another owner sets the verdict to final. If the release came first, it goes on with the next turn. Otherwise it reports an unknown outcome.

A transaction with an id costs one more commit, and two more for each earlier attempt that conflicted. The claim comes at the commit and not at the first statement: a node that
dies in the middle of a transaction then leaves the id free, and the driver's retry succeeds as before. A repeat can also fail or do nothing because of the first attempt's
writes, as with a duplicate key. So it checks the id before it reports a client error, and also if it has no mutation.

A node that dies between the claim and the write leaves an id that reports an unknown outcome although nothing was written. The registers last for
`write.deduplication.window` after the first attempt.

Bolt's entry is `raftgraph_request_id`, because applications put a `request_id` for tracing into the metadata of several transactions.

## Why a repeat without an id stays

No driver sends an id of its transaction, session or process. With the hint `telemetry.enabled`, it sends `TELEMETRY` before first attempts only, so a node can see that
an attempt is a retry, but not of what. Take two clients that run the same increment, and these two histories:

- A commits and loses its reply. B conflicts, and its node dies before it answers. A retry arrives from A.
- The same, but the retry arrives from B.

The surviving nodes have stored the same and receive the same bytes. The first retry must be refused, and the second should run. So a node can only refuse both, by a digest of
the statements and parameters. That would be safe, but it adds a commit to every writing transaction of every driver, and it turns the ordinary retry of a contended, identical
increment into an error that no driver retries. It also misses functions that generate a parameter on each attempt, and drivers without telemetry. We judged that worse than
asking for a key or an id, and did not measure it.

A second reader (model) accepts that no exact fix exists. Rejecting the partial fix with digests is a decision, not a proof, and it rests on no measurement.
