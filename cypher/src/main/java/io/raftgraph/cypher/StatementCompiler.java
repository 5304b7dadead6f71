package io.raftgraph.cypher;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.raftgraph.cypher.budget.ObjectSizes;
import io.raftgraph.cypher.execution.CompiledStatement;
import io.raftgraph.cypher.graph.IndexedProperty;
import io.raftgraph.cypher.parser.StatementParser;
import io.raftgraph.cypher.plan.Planner;
import io.raftgraph.cypher.semantic.Analyzer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compiles statements, and caches them by their text and the declared indexes. It is thread-safe.
 */
public final class StatementCompiler {
  /** A compiled statement, and the heap that it retains with its text. */
  public record Entry(CompiledStatement statement, long bytes) {}

  private record Key(String text, Set<IndexedProperty> indexes) {}

  private final Cache<Key, Entry> cache;

  /** The cached statements take at most {@code maxCacheBytes} of the heap. */
  public StatementCompiler(long maxCacheBytes) {
    cache =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxCacheBytes)
            .<Key, Entry>weigher((_, entry) -> Math.toIntExact(entry.bytes()))
            .build();
  }

  /** Returns the compiled form of {@code text} if it is cached, and otherwise null. */
  public @Nullable Entry findCached(String text, Set<IndexedProperty> indexes) {
    return cache.getIfPresent(new Key(text, indexes));
  }

  /**
   * Returns the compiled form of {@code text}. Compiling can take many milliseconds, so the caller
   * must not be an event loop.
   *
   * @throws CypherException if the statement is invalid, unsupported or too complex
   */
  public Entry compile(String text, Set<IndexedProperty> indexes) {
    Entry entry = findCached(text, indexes);
    if (entry == null) {
      // Outside the cache's lock, so that a slow compilation delays no other statement.
      CompiledStatement statement =
          new CompiledStatement(
              Planner.createPlan(Analyzer.analyze(StatementParser.parse(text)), true, indexes));
      entry = new Entry(statement, ObjectSizes.measureBytes(List.of(text, statement)));
      cache.put(new Key(text, indexes), entry);
    }
    return entry;
  }
}
