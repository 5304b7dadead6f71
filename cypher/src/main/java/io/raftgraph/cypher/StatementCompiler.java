package io.raftgraph.cypher;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.raftgraph.cypher.execution.CompiledStatement;
import io.raftgraph.cypher.graph.IndexedProperty;
import io.raftgraph.cypher.parser.StatementParser;
import io.raftgraph.cypher.plan.Planner;
import io.raftgraph.cypher.semantic.Analyzer;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compiles statements, and caches them by their text and the declared indexes. It is thread-safe.
 */
public final class StatementCompiler {
  /** The total length of the cached statements. A short one counts as {@link #MIN_WEIGHT}. */
  private static final int CACHE_WEIGHT = 1 << 20;

  private static final int MIN_WEIGHT = 256;

  private record Key(String text, Set<IndexedProperty> indexes) {}

  private final Cache<Key, CompiledStatement> cache =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHE_WEIGHT)
          .<Key, CompiledStatement>weigher((key, _) -> Math.max(MIN_WEIGHT, key.text().length()))
          .build();

  /** Returns the compiled form of {@code text} if it is cached, and otherwise null. */
  public @Nullable CompiledStatement findCached(String text, Set<IndexedProperty> indexes) {
    return cache.getIfPresent(new Key(text, indexes));
  }

  /**
   * Returns the compiled form of {@code text}. Compiling can take many milliseconds, so the caller
   * must not be an event loop.
   *
   * @throws CypherException if the statement is invalid, unsupported or too complex
   */
  public CompiledStatement compile(String text, Set<IndexedProperty> indexes) {
    CompiledStatement statement = findCached(text, indexes);
    if (statement == null) {
      // Outside the cache's lock, so that a slow compilation delays no other statement.
      statement =
          new CompiledStatement(
              Planner.createPlan(Analyzer.analyze(StatementParser.parse(text)), true, indexes));
      cache.put(new Key(text, indexes), statement);
    }
    return statement;
  }
}
