package io.raftgraph.cypher.budget;

import java.time.Duration;

/** The limits of one statement. Exceeding any of them is an error, never a truncated result. */
public record Limits(
    Duration timeout, long maxMemoryBytes, long maxEdgesExamined, long maxVerticesScanned) {
  public static final Limits DEFAULT =
      new Limits(Duration.ofSeconds(5), 32L << 20, 10_000_000, 1_000_000);
}
