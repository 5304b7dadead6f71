package io.raftgraph.cypher.graph;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bounded part of a result. It may be empty; the result ends when {@code nextPageToken} is null.
 */
public record Page<T>(List<T> elements, @Nullable String nextPageToken) {}
