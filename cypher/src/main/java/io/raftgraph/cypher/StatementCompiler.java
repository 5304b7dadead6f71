package io.raftgraph.cypher;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.raftgraph.cypher.execution.CompiledStatement;
import io.raftgraph.cypher.parser.StatementParser;
import io.raftgraph.cypher.plan.Planner;
import io.raftgraph.cypher.semantic.Analyzer;
import org.jspecify.annotations.Nullable;

/** Compiles statements, and caches them by their text. It is thread-safe. */
public final class StatementCompiler {
  /** The total length of the cached statements. A short one counts as {@link #MIN_WEIGHT}. */
  private static final int CACHE_WEIGHT = 1 << 20;

  private static final int MIN_WEIGHT = 256;

  private final Cache<String, CompiledStatement> cache =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHE_WEIGHT)
          .<String, CompiledStatement>weigher((text, _) -> Math.max(MIN_WEIGHT, text.length()))
          .build();

  /** Returns the compiled form of {@code text} if it is cached, and otherwise null. */
  public @Nullable CompiledStatement findCached(String text) {
    return cache.getIfPresent(text);
  }

  /**
   * Returns the compiled form of {@code text}. Compiling can take many milliseconds, so the caller
   * must not be an event loop.
   *
   * @throws CypherException if the statement is invalid, unsupported or too complex
   */
  public CompiledStatement compile(String text) {
    CompiledStatement statement = cache.getIfPresent(text);
    if (statement == null) {
      // Outside the cache's lock, so that a slow compilation delays no other statement.
      statement =
          new CompiledStatement(
              Planner.createPlan(Analyzer.analyze(StatementParser.parse(text)), true));
      cache.put(text, statement);
    }
    return statement;
  }
}
