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
