package io.raftgraph.cypher.graph;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A bounded part of a result. It may be empty.
 *
 * @param estimatedBytes the heap size of the page, and of what was read ahead for later ones
 * @param next reads the next page, at most once; null at the end of the result
 */
public record Page<T>(List<T> elements, long estimatedBytes, @Nullable Supplier<Page<T>> next) {}
