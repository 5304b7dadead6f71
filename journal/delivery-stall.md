# Leaving a silent, slow or lagging node

After a pause or a silent cut of a node, its consumers got nothing for over 3 s. The client waited for three heartbeats of 750 ms,
checked every 500 ms and then backed off for up to 800 ms. A node that was cut off from only its peers sent heartbeats until `stream.lag.max`.
The target was 500 ms, on machines where packets are the main cost. Only the chosen options were built.

## Silence

| Option | Cost with 540 calls, by arithmetic |
|---|---|
| Heartbeats of each subscription every 100 ms | 5,400 messages/s when idle, each with a token and a handler call per shard |
| The client pings after 150 ms of silence | 7,200 packets/s when idle |
| **Each response states when the next is due: 200 ms near changes, else 1 s** | Nothing while changes flow; at most 2,700 to 5,400/s for sparse changes; nothing added when idle |

The price is that a call without a change in the last 5 s detects a failure after 1.2 s. Timeouts this short need two guards. A pause of the
client must not count, so Java confirms after 20 ms and Python counts ticks. A large response on a slow network looks like silence, so repeated
timeouts on a node double its grace period.

## Slowness and lag

A client cannot tell a lagging replica from an idle shard, so the node decides. Ending the stream with `UNAVAILABLE` would need no new field, but
when a leader dies all its followers lag, and their consumers would move to the dead node. So the node names healthy replicas and goes on serving.

The first version sent that heartbeat through the ordinary path, which postponed the next regular one. An isolated idle follower then never fetched again, and
never ended its stream. An existing simulator test caught it.

## Measurements

Three local nodes on a shared 32-core machine, 12 shards, 1,000 writes/s and 30 consumers of all shards. The figure is the longest time from a write's send
to its delivery to the last consumer, in ms. No run lost a change.

| Fault | `6aa9e70` | Now |
|---|--:|--:|
| `SIGSTOP` of a node, which the stated interval detects | 3,549 | 407; 456 |
| Cut from its peers, which the named replicas resolve | 3,124 | 365; 406 |

The later build also elects faster: the slowest write took 174-235 ms instead of 427-852 ms. In one of the two runs, nodes named others 67 times in the
first 6 s after their start, without a fault.

One run of `bench payments --scenario slow-node --nodes 3 --shards 12 --consumers 30 --rate 2000 --duration 145s` on the same machine had a delivery p99 of
54, 63 and 80 ms in the 30 s of pauses, low bandwidth and delay. In their first seconds it was 101, 410 and 248 ms, beside a write p99 of 80, 442 and 218 ms.
The 60 subscriptions got 98 such heartbeats in all, so they did not flap.
