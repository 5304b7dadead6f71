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

A fix would have two properties. It is *safe* if one call of a transaction function never writes twice. It is *live* if a call that has written nothing succeeds
once the cluster is healthy, which is what a driver's retry is for. No server has both.

Take two histories of one client, with a transaction T that adds 1:

| | First connection | Then, on a new connection |
|---|---|---|
| A | T commits. The reply is lost, and the connection breaks | The driver repeats T |
| B | T commits. The reply arrives, and the connection breaks | The application calls T again |

The server has the same state in both, and receives the same bytes: `LostCommitReplyIT.repeatSendsTheSameBytesAsASecondTransaction` records them from the Java driver.
So it acts alike in both. If it applies the second transaction, it is unsafe in A. If not, it is not live in B. No acknowledgement can separate them, because the connection
may break before any given one.

The hint `telemetry.enabled` makes a driver send `TELEMETRY` before first attempts only. That changes nothing: in B, let the second call
first reach a node that acknowledges the message and dies. The other nodes again receive the same bytes as in A.

### Safe without being live

Refusing would be acceptable if it were confined to the doubtful transaction. But a function can compute its parameters anew in each attempt, such as a time or a UUID, and can
branch on what it reads. Any unmarked transaction of the principal can therefore be the repeat of any commit whose reply is in doubt. After the crash of a busy node some reply is always in doubt, so a safe
server must refuse every retry for the drivers' retry time, and with telemetry disabled every write. That turns each failover into errors that no driver retries.

### Refusing by a digest

What is left is to refuse an unmarked transaction whose statements and parameters equal those of a recent commit. We built that in a proxy before a cluster of three nodes,
with the Java driver 6.3. The proxy has one global memory at no cost, so a version in the server could only do worse. One rule counts every commit. The other forgets a commit
once its connection sends another request, and waits 200 ms for that. Each call runs the same increment.

| Case | No rule | Every commit | Unconfirmed commits |
|---|---|---|---|
| A lost reply | Applied twice | Once | Once |
| The same, with the time as a parameter | Applied twice | **Applied twice** | **Applied twice** |
| 8 clients and 200 calls, no fault | 0 refused | **17 refused** | 0 refused |
| The same, with telemetry disabled | 0 refused | **199 refused** | 0 refused |
| 200 calls, and one connection breaks after its reply | 0 refused | **17 refused** | **12 refused** (24 in another run) |
| The same, with telemetry disabled | 0 refused | **199 refused** | **199 refused** |

No refused call had written. So the better rule is still unsafe, and one broken connection that did no harm can fail a statement until the rule's window ends. It would also add a commit before
each write of each driver, and one after it. It is not in the product. With `raftgraph_request_id`, histories A and B differ.
