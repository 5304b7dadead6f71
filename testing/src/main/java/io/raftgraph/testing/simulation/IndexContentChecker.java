package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.index.IndexRead;
import io.raftgraph.engine.index.IndexReads;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphView;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.IndexedEdgeCursor;
import io.raftgraph.index.IndexedVertexCursor;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compares the traversal indexes of a healed cluster with the replicas. */
final class IndexContentChecker {
  private static final String OMITTED = "omitted";

  private IndexContentChecker() {}

  /**
   * Lists the indexes that are not ready, have an earlier layout, or lack a committed entry or a
   * checkpoint.
   */
  static List<String> findUnmetConditions(SimulatedCluster cluster) {
    List<String> unmetConditions = new ArrayList<>();
    for (SimulatedProcess process : listIndexNodes(cluster)) {
      TraversalIndexStatus status =
          requireNonNull(process.getEngine().getNode().getIndexNodes().getOwnStatus());
      boolean isCurrent =
          useReader(
              process,
              (layout, reader) ->
                  layout
                          .getSchema()
                          .getTraversalIndex()
                          .equals(process.getEngine().getNode().getIndexNodes().getDeclaration())
                      && IntStream.range(0, cluster.profile.shardCount())
                          .allMatch(
                              shard ->
                                  reader.hasPart(shard)
                                      && reader.getAppliedIndex(shard)
                                          == cluster.observer.getLastIndex(shard)));
      if (!isCurrent && status.getState() != TraversalIndexStatus.State.UNDECLARED) {
        unmetConditions.add("the index of " + process.machine + " is behind: " + status);
      }
      if (isCurrent && countCheckpoints(process) != cluster.profile.shardCount()) {
        unmetConditions.add(process.machine + " lacks a checkpoint of its index");
      }
    }
    return unmetConditions;
  }

  /** Requires that no unmet condition remains, also of {@link Convergence}. */
  static void checkContent(SimulatedCluster cluster) {
    Topology topology = cluster.findNewestTopology().orElseThrow();
    for (SimulatedProcess process : listIndexNodes(cluster)) {
      var _ =
          useReader(
              process,
              (layout, reader) -> {
                for (int shard = 0; shard < topology.getShardCount(); shard++) {
                  Machine holder = cluster.getMachine(topology.getReplicaNodes(shard).getFirst());
                  Replica replica =
                      requireNonNull(requireNonNull(holder.process).findReplica(shard));
                  List<String> expected = listRows(replica.getState().getGraph(), layout, reader);
                  List<String> actual = listRows(reader, shard, layout);
                  if (!expected.equals(actual)) {
                    throw new PromiseViolation(
                        "P2", process.machine, "has", actual, "in shard", shard, "for", expected);
                  }
                  cluster.coverage.add("index.compared_rows", actual.size());
                  cluster.coverage.add(
                      "index.omitted_edges",
                      actual.stream().filter(row -> row.endsWith(OMITTED + "]")).count());
                }
                return true;
              });
    }
  }

  private static long countCheckpoints(SimulatedProcess process) {
    return process.machine.disk.list("traversal-index").stream()
        .filter(name -> !name.endsWith(ChecksummedFileWriter.TEMPORARY_SUFFIX))
        .count();
  }

  private static List<SimulatedProcess> listIndexNodes(SimulatedCluster cluster) {
    Set<Integer> nodeIds =
        cluster.findNewestTopology().stream()
            .flatMap(topology -> topology.getClusterMap().getNodesList().stream())
            .map(NodeInfo::getId)
            .collect(Collectors.toSet());
    return cluster.getProcesses().stream()
        .filter(process -> nodeIds.contains(process.machine.nodeId))
        .filter(process -> process.getEngine().getNode().getIndexNodes().getOwnStatus() != null)
        .toList();
  }

  /** Returns false without a ready index. */
  private static boolean useReader(
      SimulatedProcess process, BiPredicate<IndexLayout, IndexReader> action) {
    IndexReads reads = process.getEngine().getIndexReads(process.getLoops().getFirst());
    IndexRead read = reads.beginFollowerRead(-1, null);
    IndexReader reader = read == null ? null : reads.acquireReader(read);
    if (read == null || reader == null) {
      return false;
    }
    try {
      return action.test(read.getIndex().getLayout(), reader);
    } finally {
      reads.releaseReader(reader);
    }
  }

  /**
   * Returns the rows by vertex, each list in its order. The edges that {@code reader} omits within
   * its bound come last, as {@link #OMITTED}.
   */
  private static List<String> listRows(GraphView graph, IndexLayout layout, IndexReader reader) {
    IndexedEdgeCursor edges = new IndexedEdgeCursor(reader);
    List<Runnable> omissions = new ArrayList<>();
    SortedMap<String, List<String>> rowsByList = new TreeMap<>();
    for (RowCursor rows = new RowCursor(graph, new byte[0]); rows.next(); ) {
      IndexedLabel label =
          rows.isVertex()
              ? layout.findVertexLabel(VertexIds.getLabel(rows.vertex(), new Slice()))
              : layout.findEdgeLabel(rows.label());
      if (label == null || (!rows.isVertex() && !label.hasDirection(rows.direction()))) {
        continue;
      }
      String properties = describeProperties(label, rows.properties(), label.isWhole());
      if (rows.isVertex()) {
        addRow(rowsByList, rows.vertex(), "", rows.version(), properties);
        continue;
      }
      String list = label.getName().toUtf8String() + " " + rows.direction();
      if (isOmitted(rows, label, reader, edges)) {
        Slice owner = rows.vertex().copy();
        omissions.add(() -> addRow(rowsByList, owner, list, OMITTED));
      } else {
        addRow(
            rowsByList,
            rows.vertex(),
            list,
            rows.neighbor().toUtf8String(),
            rows.key().toUtf8String(),
            rows.timestampMs(),
            label.isWhole() ? rows.version() : 0,
            properties);
      }
    }
    omissions.forEach(Runnable::run);
    return rowsByList.values().stream().flatMap(List::stream).toList();
  }

  /** Edges at the bound itself may be stored or omitted. */
  private static boolean isOmitted(
      RowCursor rows, IndexedLabel label, IndexReader reader, IndexedEdgeCursor edges) {
    edges.open(reader.findVertex(rows.vertex()), label, rows.direction());
    boolean isOmitted = edges.getOmittedEdges().reaches(rows.timestampMs());
    while (isOmitted && edges.next()) {
      isOmitted =
          !edges.key().equals(rows.key())
              || !encodeId(reader, edges.neighbor()).equals(rows.neighbor());
    }
    return isOmitted;
  }

  private static List<String> listRows(IndexReader reader, int shard, IndexLayout layout) {
    SortedMap<String, List<String>> rowsByList = new TreeMap<>();
    IndexedVertexCursor row = new IndexedVertexCursor(reader);
    IndexedEdgeCursor edges = new IndexedEdgeCursor(reader);
    for (int vertex = reader.findNextVertex(shard, IndexReader.NO_VERTEX);
        vertex != IndexReader.NO_VERTEX;
        vertex = reader.findNextVertex(shard, vertex)) {
      Slice id = encodeId(reader, vertex);
      if (row.find(vertex)) {
        IndexedLabel label = requireNonNull(row.getIndexedLabel());
        addRow(
            rowsByList, id, "", row.version(), describeProperties(label, row.properties(), true));
      }
      for (IndexedLabel label : layout.getEdgeLabels()) {
        for (EdgeDirection direction : EdgeDirection.values()) {
          if (!label.hasDirection(direction)) {
            continue;
          }
          for (edges.open(vertex, label, direction, Long.MIN_VALUE, Long.MAX_VALUE);
              edges.next(); ) {
            addRow(
                rowsByList,
                id,
                label.getName().toUtf8String() + " " + direction,
                encodeId(reader, edges.neighbor()).toUtf8String(),
                edges.key().toUtf8String(),
                edges.timestampMs(),
                label.isWhole() ? edges.version() : 0,
                describeProperties(label, edges.properties(), true));
          }
          for (long count = edges.getOmittedEdges().getCount(); count > 0; count--) {
            addRow(rowsByList, id, label.getName().toUtf8String() + " " + direction, OMITTED);
          }
        }
      }
    }
    return rowsByList.values().stream().flatMap(List::stream).toList();
  }

  private static Slice encodeId(IndexReader reader, int vertex) {
    WireWriter id = new WireWriter();
    reader.writeVertexId(vertex, id);
    return new Slice().wrap(id);
  }

  private static void addRow(
      Map<String, List<String>> rowsByList, Slice vertex, String listName, Object... fields) {
    String key = vertex.toUtf8String() + " " + listName;
    rowsByList.computeIfAbsent(key, _ -> new ArrayList<>()).add(key + Arrays.toString(fields));
  }

  private static String describeProperties(
      IndexedLabel label, Slice properties, boolean includesAll) {
    return properties.parseMessage(PropertyMap.parser()).getPropertiesList().stream()
        .filter(property -> includesAll || label.findProperty(Slice.of(property.getName())) >= 0)
        .toList()
        .toString();
  }
}
