package io.raftgraph.graph.state;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;

/** Identifies the edge halves of {@code vertex} with one direction and label. */
public record EdgeListId(Slice vertex, EdgeDirection direction, Slice label) {}
