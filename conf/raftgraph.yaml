# The configuration of one node: raftgraph server --config FILE
#
# `raftgraph settings` lists every setting with its default. An environment variable overrides the
# file: node.id is RAFTGRAPH_NODE_ID. Relative paths start at the directory of this file.

cluster:
  # Equal on all nodes. A node refuses a data directory that was created under another name.
  name: payments
  # The peer addresses of a few nodes, one per rack. A new or emptied node asks them for the
  # cluster map.
  seeds: []
  # seeds: [db1.example.com:7402, db2.example.com:7402, db3.example.com:7402]

node:
  # Unique in the cluster. A node keeps its id when its disk is replaced.
  id: 1
  # The failure domain. The replicas of a shard are placed in different racks.
  rack: rack-1
  # On a local SSD that honours fsync.
  data_directory: /var/lib/raftgraph

# To listen beyond loopback, a node needs the security section below, or the flag --insecure.
# With 0.0.0.0, also set the address that other machines connect to.
grpc:
  listen_address: 127.0.0.1:7400
  # advertised_address: db1.example.com:7400
http:
  listen_address: 127.0.0.1:7401
  # advertised_address: db1.example.com:7401
# For Neo4j's drivers and cypher-shell. Without listen_address, the node serves no Bolt.
bolt:
  listen_address: 127.0.0.1:7687
  # advertised_address: db1.example.com:7687
peer:
  listen_address: 127.0.0.1:7402
  # advertised_address: db1.example.com:7402

# `raftgraph admin certificates` creates these files and prints this section.
# security:
#   certificate: db1.example.com.pem
#   private_key: db1.example.com.key
#   ca_certificate: ca.pem
#   root_token_hash: ...

log:
  retention:
    # How long a consumer can be down and still resume from its token.
    time: 24h
