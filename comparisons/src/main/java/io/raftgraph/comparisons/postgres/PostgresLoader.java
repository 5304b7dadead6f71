package io.raftgraph.comparisons.postgres;

import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.GeneratedEdge;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.VertexLabel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Loads the data set with parallel COPY statements, then builds the indexes that the workload
 * needs.
 */
final class PostgresLoader {
  private static final int ROWS_PER_FILE = 500_000;

  private final Consumer<String> statementExecutor;
  private final DataSet dataSet;
  private final Path directory;

  /** The server must be able to read {@code directory}. */
  PostgresLoader(Consumer<String> statementExecutor, DataSet dataSet, Path directory) {
    this.statementExecutor = statementExecutor;
    this.dataSet = dataSet;
    this.directory = directory;
  }

  void loadDataSet() {
    statementExecutor.accept(PostgresCluster.readResource("tables.sql", dataSet.getVariant()));
    for (VertexLabel label : VertexLabel.values()) {
      copyRows(
          "vertex",
          dataSet.getVertexCount(label),
          index ->
              formatVertexKey(label, index)
                  + ","
                  + label.getText()
                  + ","
                  + dataSet.getKeys().getInitialRisk(label, index)
                  + ",");
    }
    for (EdgeLabel label : EdgeLabel.values()) {
      copyRows(
          label.getText(),
          dataSet.getEdgeCount(label),
          number -> formatEdge(dataSet.getEdge(label, number)));
    }
    PostgresCluster.readResource("indexes.sql", dataSet.getVariant())
        .lines()
        .toList()
        .parallelStream()
        .forEach(statementExecutor);
    Stream.concat(Stream.of("vertex"), Arrays.stream(EdgeLabel.values()).map(EdgeLabel::getText))
        .parallel()
        .forEach(table -> statementExecutor.accept("VACUUM (FREEZE, ANALYZE) " + table));
    // Doubles the WAL segments that the next checkpoint recycles, so that no trial has to create
    // one.
    statementExecutor.accept(
        "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal() FROM pg_ls_waldir()");
  }

  private void copyRows(String table, int rowCount, IntFunction<String> rowFormatter) {
    IntStream.range(0, Math.ceilDiv(rowCount, ROWS_PER_FILE))
        .parallel()
        .forEach(
            part -> {
              Path file = directory.resolve("rows-" + part + ".csv");
              try {
                Files.write(
                    file,
                    IntStream.range(
                            part * ROWS_PER_FILE, Math.min(rowCount, (part + 1) * ROWS_PER_FILE))
                        .mapToObj(rowFormatter)
                        .toList());
                statementExecutor.accept(
                    "COPY " + table + " FROM '" + file.toString().replace("'", "''") + "' CSV");
                Files.delete(file);
              } catch (IOException failure) {
                throw new UncheckedIOException(failure);
              }
            });
  }

  private String formatEdge(GeneratedEdge edge) {
    long key = dataSet.getKeys().getEdgeKey(edge.id());
    String identity =
        String.join(
            ",",
            Long.toString(edge.timestampMs()),
            formatVertexKey(edge.label().getSourceLabel(), edge.source()),
            formatVertexKey(edge.label().getTargetLabel(), edge.target()),
            dataSet.getKeys().formatEdgeKey(edge));
    return switch (edge.label()) {
      case PAID, TRANSFER ->
          identity
              + ","
              + Keys.getAmount(key)
              + ","
              + Keys.getCurrency(key)
              + ","
              + Keys.getChannel(key);
      case USED -> identity + ",1,";
      case OWNS -> identity;
    };
  }

  private String formatVertexKey(VertexLabel label, int index) {
    return dataSet.getKeys().formatVertexKey(label, index);
  }
}
