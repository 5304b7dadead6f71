package io.raftgraph.engine.shard;

import io.raftgraph.engine.clock.ClusterClock;

/** The collaborators that all replicas of one loop share. */
record ReplicaDependencies(
    ReplicaViews views,
    Checkpointer.Resources checkpointResources,
    ClusterClock clock,
    ElectionSpaceCheck spaceCheck) {}
