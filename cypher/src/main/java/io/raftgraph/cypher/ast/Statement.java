package io.raftgraph.cypher.ast;

import io.raftgraph.cypher.graph.IndexCommand;
import org.jspecify.annotations.Nullable;

/**
 * A parsed statement. With {@code explain}, it is planned and not executed. A {@code command} has a
 * {@code query} without branches.
 */
public record Statement(Query query, boolean explain, @Nullable IndexCommand command) {}
