package io.raftgraph.server.config;

import io.raftgraph.engine.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** The limits of Cypher statements. */
public final class CypherSettings {
  public static final Setting<Duration> TIMEOUT =
      Setting.ofDuration(
              "cypher.timeout", "30s", "The timeout of a Cypher statement that names none.")
          .requirePositive();
  public static final Setting<Duration> MAX_TIMEOUT =
      Setting.ofDuration(
              "cypher.max_timeout", "10m", "The longest timeout that a Cypher statement can name.")
          .requirePositive();
  public static final Setting<Long> MAX_MEMORY =
      Setting.ofSize(
              "cypher.max_memory",
              "64MiB",
              "The estimated heap of one Cypher statement, and the size of its result over HTTP.")
          .requirePositive();
  public static final Setting<Integer> MAX_EDGES_EXAMINED =
      Setting.ofCount(
          "cypher.max_edges_examined",
          10_000_000,
          "The edges that one Cypher statement may examine.");
  public static final Setting<Integer> MAX_VERTICES_SCANNED =
      Setting.ofCount(
          "cypher.max_vertices_scanned",
          1_000_000,
          "The vertices, of any label, that one Cypher statement may scan.");

  static final List<Setting<?>> ALL =
      List.of(TIMEOUT, MAX_TIMEOUT, MAX_MEMORY, MAX_EDGES_EXAMINED, MAX_VERTICES_SCANNED);

  private CypherSettings() {}
}
