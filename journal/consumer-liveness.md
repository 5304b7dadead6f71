# Consumers that miss changes or stop without an error

Three faults were reproduced from outside. The options below were compared by reasoning; only the chosen ones were built.

## `latest` was resolved too late

A group's first owner resolved `latest` when it claimed a shard, and a Java consumer after a random start delay. Writes made
after `JoinGroup` or `start()` had returned were skipped: 40 of 40, and 100 of 100.

| Option | Problem |
|---|---|
| Store the join's time, and start from it | Trusts the clocks of all leaders |
| Write a position to each shard, then create the group | A failed creation leaves positions that a later group of that name inherits |
| **Resolve all shards, and store the tokens with the group in one entry** | Creating such a group needs a leader for every shard |

In Java, `start()` could have waited for `getStarted()`. But that future needs a handler call, and the reconnect benchmark's own
consumer calls `start()` under the lock that its handler takes. It would have deadlocked, as would users' programs of that shape. So an
internal consumer reads the tokens first, at the cost of a second subscription per shard.

## Dropped flows

The consumer noticed silence and opened a new call, but on the same dead connection, so it cycled over three dead connections.
gRPC's keepalive cannot go below 10 s in Java. Now a call that times out replaces its connection.

## A blocked handler kept its shards

| Option | Problem |
|---|---|
| The client leaves when a handler call runs too long | Every client must implement it, and hand-written ones will not |
| The coordinator times out revocations | The member keeps its fair share, and stalls that |
| Remove the owner of any shard without an acknowledgement for a minute | One thread that needs 3 s per batch for 32 shards returns to each after 96 s, and is healthy |
| **Remove a member that acknowledges nothing; give one that does a timeout per overdue shard** | Up to 20 s late, because it works from samples |

Removal alone is not enough: the member's heartbeat thread would join again and take a share. A removed member must first report that it has
applied the present generation, which a blocked handler prevents. A hand-written member that echoes generations without stopping its
shards defeats this, and is then removed again after each timeout.

## A dead member outlived its coordinators

Sessions restarted with each leader of the metadata group. In a fault run with a restart or an outage every 5 to 15 s, a live member got nothing from
one shard for 59 s, after another had closed during an outage. Retrying `LeaveGroup` would not cover a crashed member, so the coordinator now logs a silence
of more than two heartbeat intervals, and its successor continues to count.
