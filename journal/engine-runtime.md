# One loop per core, and bytes between all shards

Problem: a payment needs about 25 requests to shards, and the budget with a rack down is
160 µs of CPU. Early prototypes put a message that wakes a thread at about 100 µs, and a batched one
at 1-2 µs. The number of system calls and wake-ups decides the result.

Options considered, on paper only:

| Option | Why not |
|---|---|
| Separate network threads and replica threads | Two more hand-offs per message, and more threads than the 4 cores of a node |
| A connection per pair of loops | 20 destinations per loop on 6 nodes and 116 on 30, so batches are 4 times thinner |
| Objects for local messages, bytes for remote ones | Two code paths per message, one of which a small simulated cluster rarely takes |

Chosen: Netty and the engine share one thread per core. A loop keeps one batch per destination node.
The receiving loop handles its own messages and copies the rest into one batch per sibling loop. A
sender therefore needs to know nothing of its peer's loops. The price is one in-process hand-off
for three of four messages.

Calls (`ShardCalls`) are the one place that follows redirects and retries. A call counts its
unanswered attempts, which is what separates `OUTCOME_UNKNOWN` from "not applied". That count is
right only if a request is delivered at most once per attempt, which TCP gives. Every other message
may be duplicated.

A shard without a majority would hold its callers' admission slots until their deadlines, and so
overload healthy shards. Calls therefore fail early once a shard has lacked a leader for 2 s.

## Wiring

The parts first found each other in a map by type, so only a run showed a wrong order of installation. Since `fe21968c`, `Engine` passes them to
constructors. One cycle remains between objects: retention listens to the replicas, and a replica asks retention for disk space. Replicas therefore get
their collaborators in `start`, before any opens. A repair gets the six methods that bypass Raft as a `Replica.RepairTarget`, which nothing else can obtain.
