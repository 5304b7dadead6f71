/**
 * What every node does for the index nodes: it answers their probes, and reads its replicas' logs
 * and snapshots for them. It keeps no state per index node.
 */
@NullMarked
package io.raftgraph.engine.index.source;

import org.jspecify.annotations.NullMarked;
