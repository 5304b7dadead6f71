package io.raftgraph.engine.activity;

import io.raftgraph.protocol.v1.CancelReadsResponse;
import io.raftgraph.protocol.v1.GetLoadResponse;
import io.raftgraph.protocol.v1.ListReadsResponse;
import io.raftgraph.protocol.v1.PrincipalLoad;
import io.raftgraph.protocol.v1.RunningRead;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.VertexLoad;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Merges the answers of several loops or nodes. */
final class Reports {
  private Reports() {}

  static ListReadsResponse mergeReads(List<ListReadsResponse> parts, int limit) {
    return ListReadsResponse.newBuilder()
        .addAllReads(
            concatenateLists(parts, ListReadsResponse::getReadsList)
                .sorted(Comparator.comparingLong(RunningRead::getAgeMs).reversed())
                .limit(limit)
                .toList())
        .setTotalCount(parts.stream().mapToLong(ListReadsResponse::getTotalCount).sum())
        .addAllUnreachableNodes(mergeSorted(parts, ListReadsResponse::getUnreachableNodesList))
        .build();
  }

  static CancelReadsResponse mergeCancellations(List<CancelReadsResponse> parts) {
    return CancelReadsResponse.newBuilder()
        .addAllCancelledIds(mergeSorted(parts, CancelReadsResponse::getCancelledIdsList))
        .addAllUnreachableNodes(mergeSorted(parts, CancelReadsResponse::getUnreachableNodesList))
        .build();
  }

  static GetLoadResponse mergeLoads(List<GetLoadResponse> parts, int vertexLimit) {
    Map<String, PrincipalLoad> loadsByPrincipal = new TreeMap<>();
    concatenateLists(parts, GetLoadResponse::getPrincipalsList)
        .forEach(load -> loadsByPrincipal.merge(load.getPrincipal(), load, Reports::addRates));
    return GetLoadResponse.newBuilder()
        .addAllPrincipals(loadsByPrincipal.values())
        .addAllMostRead(mergeVertices(parts, GetLoadResponse::getMostReadList, vertexLimit))
        .addAllMostWritten(mergeVertices(parts, GetLoadResponse::getMostWrittenList, vertexLimit))
        .addAllMostExpensive(
            mergeVertices(parts, GetLoadResponse::getMostExpensiveList, vertexLimit))
        .addAllUnreachableNodes(mergeSorted(parts, GetLoadResponse::getUnreachableNodesList))
        .build();
  }

  private static List<VertexLoad> mergeVertices(
      List<GetLoadResponse> parts, Function<GetLoadResponse, List<VertexLoad>> getList, int limit) {
    Map<VertexId, VertexLoad> loadsByVertex = new LinkedHashMap<>();
    concatenateLists(parts, getList)
        .forEach(load -> loadsByVertex.merge(load.getVertex(), load, Reports::addRates));
    return loadsByVertex.values().stream()
        .sorted(Comparator.comparingDouble(VertexLoad::getRatePerSecond).reversed())
        .limit(limit)
        .toList();
  }

  private static PrincipalLoad addRates(PrincipalLoad first, PrincipalLoad second) {
    return first.toBuilder()
        .setReadsPerSecond(first.getReadsPerSecond() + second.getReadsPerSecond())
        .setEdgesExaminedPerSecond(
            first.getEdgesExaminedPerSecond() + second.getEdgesExaminedPerSecond())
        .setResponseBytesPerSecond(
            first.getResponseBytesPerSecond() + second.getResponseBytesPerSecond())
        .setWritesPerSecond(first.getWritesPerSecond() + second.getWritesPerSecond())
        .setMutationsPerSecond(first.getMutationsPerSecond() + second.getMutationsPerSecond())
        .build();
  }

  private static VertexLoad addRates(VertexLoad first, VertexLoad second) {
    return first.toBuilder()
        .setRatePerSecond(first.getRatePerSecond() + second.getRatePerSecond())
        .setSampleCount(first.getSampleCount() + second.getSampleCount())
        .build();
  }

  private static <P, T extends Comparable<T>> List<T> mergeSorted(
      List<P> parts, Function<P, List<T>> getList) {
    return concatenateLists(parts, getList).sorted().toList();
  }

  private static <P, T> Stream<T> concatenateLists(List<P> parts, Function<P, List<T>> getList) {
    return parts.stream().map(getList).flatMap(List::stream);
  }
}
