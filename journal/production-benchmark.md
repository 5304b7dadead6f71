# The production variant and the slow-node scenario

## Checking a vertex filter

The limit of a step applies after its vertex filter, so one risk update in flight changes which later edges are selected. A hot
account is updated dozens of times a second and has many edges in a hot device's list. With a hash and a Bloom filter, as for the
other answers, the search would multiply list versions, filter results and returned risks; it was rejected on paper.

The generator instead inverts each returned key to its index, and stores the sorted indexes and risks as varint differences.
Each risk is then checked alone. A list version yields the accounts that it must add and those that it may add, and a
bipartite matching decides whether the devices can cover the answer. The tests with 1,500 payments in flight on 200 accounts
leave no answer undecided.

A UUID or a payment id holds the 64-bit key in its leading digits, so the model's order stays the server's. The other digits
are a hash of it that the decoder verifies; otherwise a server that packs UUIDs could corrupt half of each unnoticed.

Choices that the variant's definition left open:

- Every stored risk was 0, so the filter would have scanned whole hubs for almost no result. Risks are now 0 to 9, and half pass.
- The cookbook's `max_degree` is left out, because it would skip the most expensive devices.
- Hot keys that move over all vertices start at vertices of low degree. That makes first hops cheaper than in the standard variant.
- Nodes lose root's capabilities but not its user id, because another user may be unable to read the checkout.

## Network faults without netem

| Option | Result |
|---|---|
| A TCP proxy before every node | Not built. Responses alone are about 325 MB/s at 50,000 payments/s, on the generator's cores, and every healthy node gains a hop |
| A proxy only during the fault | Not built. Connections must be reset to move them, which is another fault |
| **A handler inside the node**, through Netty's `ChannelInitializerExtension` | Chosen. A healthy node only counts bytes. It works below TLS, and with a released server. It models no packet loss |

## PostgreSQL's write path

The first comparison had one configuration, limited by writes. Its `max_wal_size` of 4 GB allowed checkpoints, each of which makes
the random index inserts log whole pages again, and only 2 GB of WAL segments were there to recycle. The best connection count and
`commit_delay` depend on the disk, so the comparison now tunes both on the machine where it runs, instead of fixing values from another.

Single trials of 2 s at 3,110 payments/s, on three cores of a busy machine at scale 0.001, gave these write p99 values: 938, 692, 65
and 46 ms with 2, 4, 8 and 16 connections per core, and 281 to 537 ms with a `commit_delay` at 8. The guess that 8 were too many was
wrong, so the candidates now reach 32. The WAL settings were not timed alone.
