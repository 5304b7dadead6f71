# Promises that were weaker than the goals, or contradicted each other

A reviewer (model) compared the documents of release 0.2.0 with each other and with the project's goals. Where the system fell short,
we changed the system or recorded why it cannot change. Only wrong text was reworded.

| Conflict | Resolution |
|---|---|
| Leader reads saw "acknowledged" writes instead of saved ones | Fixed: a later hop sees no older state |
| A running majority waits for a dead replica after a reboot | Open, for safety: the rebooted disk may be a restored one |
| One full follower refuses the puts of its shards | [Open, for safety](bugs/full-follower-refuses-puts.md) |
| An edge into a shard without a majority is half saved, not refused | Text. That shard saves nothing, and it can fail after any check that the source's shard makes |
| `force-leader` leaves half edges, two histories or old metadata | Fixed, except for a cut-off majority and for overrides that no node connects |
| A machine that is reverted with its memory counts as current | Open: nothing on it shows the revert |
| A stale directory is undetected after its peers lose power | Fixed: peers sync a generation before it counts |
| Recovering replicas vote after a total power loss | Text. Only a unanimous vote counts, and any intact disk refuses a stale candidate |
| A fenced member still handles received batches | Text. Those follow its last acknowledgement, and a paused process cannot be stopped from outside |
| `lag_ms` needs a running monotonic clock | [Open, without a possible fix](bugs/lag-omits-suspension.md) |
| `REQUEST_ID_REUSED` although other shards applied the request | Fixed, except while the home shard has no majority |
| "A retry takes effect once" without its conditions | Fixed in the clients, whose errors cover all attempts; the text names the conditions |
| Which half of an edge a reader may see alone | Text: either |
| "A consumer that keeps reading never expires" | Fixed for starts at `earliest` and for snapshots; the text now requires staying ahead of retention |
| A snapshot is kept for its consumer, but not through every restart | Fixed for a restart before its checkpoint. Text: it is lost once every replica restarted after a later checkpoint |
| Erasure deadlines ignored follower reads and snapshot leases | Text |
| Clock errors delete early | Fixed for minorities and bounded for majorities; open for edges that slow clocks stamped |
| Request ids follow a forward jump of expiry time | Text: an id also needs the window on the monotonic clock |
| "Atomic" deletes run in visible steps | Text |
| `routing_version`, `max_duration_ms`, the conditions of `raftgraph write`, and the roles of an import | Text |
