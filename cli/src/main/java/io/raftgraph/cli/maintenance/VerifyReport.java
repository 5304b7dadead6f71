package io.raftgraph.cli.maintenance;

import io.raftgraph.protocol.v1.ReplicaDigest;
import io.raftgraph.protocol.v1.VerifyEdgesResponse;
import io.raftgraph.server.json.ProtoJson;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The findings of {@code raftgraph verify}. Thread-safe. */
final class VerifyReport {
  private static final int MAX_EXAMPLE_COUNT = 10;

  private final List<String> problems = new ArrayList<>();
  private final List<String> exampleEdges = new ArrayList<>();

  private long replicaCount;
  private long vertexCount;
  private long edgeCount;
  private long checkedHalfCount;
  private long mismatchCount;

  synchronized void addProblem(int shard, String description) {
    problems.add("shard " + shard + ": " + description);
  }

  synchronized void addDigests(int shard, List<ReplicaDigest> replicas) {
    Map<String, List<Integer>> nodesByDigest = new TreeMap<>();
    for (ReplicaDigest replica : replicas) {
      if (!replica.getError().isEmpty()) {
        addProblem(shard, "node " + replica.getNode() + " was not checked: " + replica.getError());
        continue;
      }
      if (nodesByDigest.isEmpty()) {
        vertexCount += replica.getVertexCount();
        edgeCount += replica.getEdgeCount();
      }
      replicaCount++;
      nodesByDigest
          .computeIfAbsent(replica.getDigest(), _ -> new ArrayList<>())
          .add(replica.getNode());
    }
    if (nodesByDigest.size() > 1) {
      addProblem(shard, "replicas differ; nodes by digest: " + nodesByDigest);
    }
  }

  synchronized void addPage(VerifyEdgesResponse page) {
    checkedHalfCount += page.getCheckedCount();
    mismatchCount += page.getMismatchesCount();
    page.getMismatchesList().stream()
        .limit(MAX_EXAMPLE_COUNT - exampleEdges.size())
        .map(ProtoJson::toText)
        .forEach(exampleEdges::add);
  }

  synchronized boolean hasPassed() {
    return problems.isEmpty() && mismatchCount == 0;
  }

  synchronized Map<String, Object> toFields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("passed", hasPassed());
    fields.put("replica_count", replicaCount);
    fields.put("vertex_count", vertexCount);
    fields.put("edge_count", edgeCount);
    fields.put("checked_half_count", checkedHalfCount);
    fields.put("mismatched_half_count", mismatchCount);
    fields.put("example_edges", exampleEdges);
    fields.put("problems", problems);
    return fields;
  }

  synchronized String toText() {
    List<String> lines = new ArrayList<>(problems);
    if (mismatchCount > 0) {
      lines.add("%,d edge halves did not match, for example:".formatted(mismatchCount));
      exampleEdges.forEach(edge -> lines.add("  " + edge));
    }
    lines.add(
        "%s: compared %,d replicas (%,d vertices, %,d edges) and %,d edge halves."
            .formatted(
                hasPassed() ? "Passed" : "FAILED",
                replicaCount,
                vertexCount,
                edgeCount,
                checkedHalfCount));
    return String.join("\n", lines);
  }
}
