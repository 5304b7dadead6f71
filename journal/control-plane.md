# The metadata group is a shard

Problem: membership, credentials and group assignments need a replicated store with snapshots and
repair, and the data path must not depend on it.

A second state machine would need its own snapshot format and its own repair. Shards already needed
a small replicated map for retention floors, pins and group tokens ("system values"). So the
metadata group is one more shard that holds only system values.

Nodes poll nothing. The metadata leader pings each node once a second with its version, which is
two messages per node and second, and doubles as the failure detector for `node.dead.timeout`.

## Moves

A move is a field of the map (`joining_node`, `leaving_node`), not a procedure in some process, so
there is no driver whose crash could strand it. Two hazards shaped the code:

- A newly elected shard leader may have an older cached map, and would undo its predecessor's
  move. So a leader first commits the placement's version to the shard's own log, and acts only
  while its cached placement has that version.
- A node that restarts with an older stored map would delete a replica that had just moved to it.
  So a node stores a map before it uses it.

## Leadership

The preferred replica asks for leadership; the leader does not push it. Only the receiver knows that
it is caught up and not shutting down, and pushing would have needed that state to be gossiped.
