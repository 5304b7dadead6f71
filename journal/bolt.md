# Bolt

## The port

Release 0.3.0 allows several nodes on one host, and a host may run Neo4j. A default of 7687, or of a fixed distance from the gRPC port, could stop such a node
from starting after an upgrade, so `bolt.listen_address` has no default. The sample file sets it, and `cluster start` takes the first free port from 287 above the base port.

The address is not in the cluster map. There, an upgraded cluster would need `replace-node` for every node, and forgetting that would silently disable failover.
`ROUTE` instead uses a status request that is at most 2 s old, which also tells which nodes are alive.

## Push and pull

The executor pushes records, and Bolt's client pulls them. A second thread per statement would add two hand-offs to every check. So the connection's one virtual
thread runs the statement up to 256 KiB ahead of the client, and serves `PULL` from inside the executor's callback only beyond that. A small result is one socket write.

## What the drivers taught

- "There is one database" was wrong in practice: the Java driver checks connectivity by routing to `system`, and verifies a token there with `SHOW DEFAULT DATABASE`.
- The first failover test failed although the routing table listed all nodes. Up to Bolt 5.7, a session without a database name asks the node in the URI for the default
  database, every time. The documentation now says to name the database. Bolt 5.8 lets drivers cache that answer, and is not implemented.

## The cost of a check

`bench payments --cypher --only checks --variant production --rate 3000`: three nodes of three cores, 24 shards, scale 0.002. Each row is one run of 8 or 10 s, on
a host whose load average was 40 to 65, so differences below about 20% mean little. No answer was wrong.

| Version | Server CPU per check | Peer messages | Check p50 | Notes |
|---|---|---|---|---|
| Native `MultiRead` | 669 and 623 µs | 7.8 and 8.1 | 0.7 and 0.6 ms | |
| First | 1,756 µs | 16.2 | 150 ms | Profiled. It fell behind, and the driver refused checks |
| One quorum round per statement, named edge properties, cached list sizes, no anchor lookups in the statement | 1,623 µs | 10.6 | 9 ms | Profiled |
| Also named vertex properties, which the index answers | 1,357 µs | 4.7 | 45 ms | Profiled. It fell behind, so this row is too low per answered check |
| The same, without the profiler | 1,417 µs | 8.0 | 2.6 ms | No late check |

That is **2.3 times the native request, and misses the target of 2**. At this low rate most of the native figure is per-cycle overhead, so the ratio near saturation is
probably higher; it was not measured. The four changes of the third row were not timed separately.

The guess was that the codec and the thread hand-off would dominate. Bolt itself is about 1% of the profile. The first profile had 15% in `Budget.estimateBytes`, because each
row of a subquery holds the outer row's lists and each operator measured them again; it is now 6%. A statement still makes seven native reads in sequence where the native check makes one.
Not tried: running independent subqueries together, and pushing `count` and `sum` down.

## Against Neo4j

Neo4j Community 5.26.30, with `comparisons/neo4j`. Ten fraud queries on 100 accounts each, at scale 0.0005, gave equal records in all 996 cases that both sides answered.
The other four were ring searches that ended in an error; the one inspected was Neo4j's timeout of 2 s.

On nine cores and scale 0.002, one run gave 1,834 and 1,826 checks/s for Neo4j, and 4,772 and 5,514 for raftgraph, with 16 and 64 sessions: **3.0 times, against a target of 5**.
The driver had three cores. Neo4j reads and sorts a whole edge list for the newest few, so larger data should widen the gap; that was not measured.

All figures of raftgraph above predate a fix to the virtual-thread scheduler, which on these pinned nodes ran every statement on one carrier thread.
