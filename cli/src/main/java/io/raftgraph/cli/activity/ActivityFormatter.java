package io.raftgraph.cli.activity;

import io.raftgraph.protocol.v1.CancelReadsResponse;
import io.raftgraph.protocol.v1.GetLoadResponse;
import io.raftgraph.protocol.v1.ListReadsResponse;
import io.raftgraph.protocol.v1.PrincipalLoad;
import io.raftgraph.protocol.v1.RunningRead;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.VertexLoad;
import java.util.List;
import java.util.Locale;

/** Formats the responses of {@code ActivityService} as tables. */
final class ActivityFormatter {
  private static final String READ_ROW = "%-26s %4s  %-16s %-13s %8s %10s  %s%n";
  private static final String PRINCIPAL_ROW = "%-16s %10s %12s %12s %10s %12s%n";
  private static final String VERTEX_ROW = "%12s %8s  %s%n";

  private ActivityFormatter() {}

  static String formatReads(ListReadsResponse response) {
    StringBuilder text = new StringBuilder();
    if (response.getReadsCount() > 0) {
      text.append(
          READ_ROW.formatted(
              "ID", "NODE", "PRINCIPAL", "METHOD", "AGE MS", "EDGES", "START OR STATEMENT"));
    }
    for (RunningRead read : response.getReadsList()) {
      text.append(
          READ_ROW.formatted(
              read.getId(),
              read.getNode(),
              formatPrincipal(read.getPrincipal()),
              read.getMethod(),
              read.getAgeMs(),
              read.getEdgesExamined(),
              formatSubject(read)));
    }
    text.append("Running reads: ").append(response.getTotalCount());
    return appendUnreachableNodes(text, response.getUnreachableNodesList());
  }

  static String formatCancellations(List<String> ids, CancelReadsResponse response) {
    StringBuilder text = new StringBuilder();
    for (String id : ids) {
      boolean isCancelled = response.getCancelledIdsList().contains(id);
      text.append(id).append(isCancelled ? ": cancelled\n" : ": not found; it may have ended\n");
    }
    return appendUnreachableNodes(text, response.getUnreachableNodesList());
  }

  static String formatLoad(GetLoadResponse response) {
    StringBuilder text =
        new StringBuilder(
            PRINCIPAL_ROW.formatted(
                "PRINCIPAL", "READS/S", "EDGES/S", "READ KIB/S", "WRITES/S", "MUTATIONS/S"));
    for (PrincipalLoad load : response.getPrincipalsList()) {
      text.append(
          PRINCIPAL_ROW.formatted(
              formatPrincipal(load.getPrincipal()),
              formatRate(load.getReadsPerSecond()),
              formatRate(load.getEdgesExaminedPerSecond()),
              formatRate(load.getResponseBytesPerSecond() / 1024),
              formatRate(load.getWritesPerSecond()),
              formatRate(load.getMutationsPerSecond())));
    }
    appendVertices(text, "READS/S", "MOST READ", response.getMostReadList());
    appendVertices(text, "EDGES/S", "MOST EXPENSIVE", response.getMostExpensiveList());
    appendVertices(text, "MUTATIONS/S", "MOST WRITTEN", response.getMostWrittenList());
    return appendUnreachableNodes(text, response.getUnreachableNodesList());
  }

  private static void appendVertices(
      StringBuilder text, String unit, String title, List<VertexLoad> loads) {
    if (!loads.isEmpty()) {
      text.append('\n').append(VERTEX_ROW.formatted(unit, "SAMPLES", title));
    }
    for (VertexLoad load : loads) {
      text.append(
          VERTEX_ROW.formatted(
              formatRate(load.getRatePerSecond()),
              load.getSampleCount(),
              formatVertex(load.getVertex())));
    }
  }

  private static String appendUnreachableNodes(StringBuilder text, List<Integer> nodeIds) {
    return text.toString().stripTrailing()
        + (nodeIds.isEmpty() ? "" : "\nIncomplete: the nodes " + nodeIds + " did not answer.");
  }

  private static String formatSubject(RunningRead read) {
    if (read.hasStatement()) {
      return read.getStatement().replaceAll("\\s+", " ").replaceAll("\\p{Cc}", "?");
    }
    return read.hasStart() ? formatVertex(read.getStart()) : "-";
  }

  private static String formatPrincipal(String principal) {
    return principal.isEmpty() ? "-" : principal;
  }

  /** Any client chooses keys, so their control characters must not reach the terminal. */
  private static String formatVertex(VertexId vertex) {
    return (vertex.getLabel() + ":" + vertex.getKey()).replaceAll("\\p{Cc}", "?");
  }

  private static String formatRate(double rate) {
    return String.format(Locale.ROOT, "%.1f", rate);
  }
}
