package io.raftgraph.server.cypher.store;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.Page;
import io.raftgraph.cypher.graph.TimeWindow;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.VertexId;
import io.raftgraph.protocol.v1.TraverseRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads an {@link Expansion} in bounded pages. The native API pages only one vertex, so many are
 * probed together with a limit. Those that exceed it are probed again in smaller batches with
 * higher limits, and only a hub is paged. The traversal index can answer a probe, but not a page.
 */
final class ExpansionCursor {
  /** The most edges that a batch selects. The traversal index accepts a read of this size. */
  private static final int BATCH_EDGES = 4096;

  private static final int MIN_PROBE_LIMIT = 16;
  private static final int PROBE_GROWTH = 8;

  /** Up to this many edges of one vertex are read as of one instant. */
  private static final int MAX_PROBE_LIMIT = PROBE_GROWTH * BATCH_EDGES;

  /** A probe of one vertex may take this fraction of the statement's memory. */
  private static final int PROBES_PER_BUDGET = 4;

  /** What is known about one source. */
  private static final class SourceState {
    /** All selected edges, from when they are read until they are returned. */
    @Nullable List<Edge> edges;

    /** The source has more edges than this, unless it is 0. */
    int exceededLimit;

    long bytesPerEdge;
  }

  /**
   * The sources that one request can serve. With {@code BOTH}, a request returns an edge between
   * two start vertices only once, so each {@code vertex} has its own.
   */
  private record RequestKey(
      TimeWindow window, @Nullable VertexId neighbor, @Nullable VertexId vertex) {}

  /** The edges of each distinct start vertex of one request. */
  private record Probe(Expansion.Source firstSource, Map<VertexId, List<Edge>> edgesByVertex) {}

  private final Expansion expansion;
  private final List<Expansion.Source> sources;
  private final ReadClient client;
  private final Budget budget;
  private final SourceState[] states;

  private ExpansionRequests requests;
  private boolean isUnfiltered;

  /** The most edges that one request selects, once a larger request was refused. */
  private int maxRequestEdges = Integer.MAX_VALUE;

  /** The first source whose edges have not all been returned. */
  private int nextIndex;

  /** The size of the edges in {@link #states}. */
  private long bufferedBytes;

  ExpansionCursor(Expansion expansion, ReadClient client, Budget budget) {
    this.expansion = expansion;
    this.sources = expansion.sources();
    this.client = client;
    this.requests = new ExpansionRequests(expansion, client);
    this.budget = budget;
    states = new SourceState[sources.size()];
    for (int i = 0; i < states.length; i++) {
      states[i] = new SourceState();
      states[i].edges = requests.canMatch(sources.get(i)) ? null : List.of();
    }
  }

  Page<Expansion.Match> readPage() {
    while (nextIndex < states.length && states[nextIndex].edges == null) {
      SourceState state = states[nextIndex];
      long minLimit =
          Math.min(
              expansion.limit(),
              Math.max(MIN_PROBE_LIMIT, (long) PROBE_GROWTH * state.exceededLimit));
      if (minLimit > Math.min(MAX_PROBE_LIMIT, maxRequestEdges)
          || minLimit * state.bytesPerEdge
              > budget.getLimits().maxMemoryBytes() / PROBES_PER_BUDGET) {
        return readHubPage("", expansion.limit());
      }
      try {
        probeSources((int) minLimit);
      } catch (CypherException e) {
        reduceRequests(e);
      }
    }
    long pageBytes = bufferedBytes;
    List<Expansion.Match> matches = new ArrayList<>();
    for (; nextIndex < states.length && states[nextIndex].edges != null; nextIndex++) {
      SourceState state = states[nextIndex];
      List<Edge> edges = requireNonNull(state.edges);
      for (Edge edge : edges) {
        matches.add(new Expansion.Match(nextIndex, edge, isUnfiltered));
      }
      bufferedBytes -= state.bytesPerEdge * edges.size();
      state.edges = List.of();
    }
    return new Page<>(matches, pageBytes, nextIndex < states.length ? this::readPage : null);
  }

  /** Probes the next source, and later ones that have exceeded the same limit. */
  private void probeSources(int minLimit) {
    int batchEdges = Math.min(BATCH_EDGES, maxRequestEdges);
    int maxSourceCount = Math.max(1, batchEdges / minLimit);
    Map<RequestKey, Probe> probes = new LinkedHashMap<>();
    List<Integer> indexes = new ArrayList<>();
    List<List<Edge>> edgeLists = new ArrayList<>();
    for (int i = nextIndex; i < states.length && indexes.size() < maxSourceCount; i++) {
      if (states[i].edges == null && states[i].exceededLimit == states[nextIndex].exceededLimit) {
        Expansion.Source source = sources.get(i);
        VertexId ownVertex = expansion.direction() == Direction.BOTH ? source.vertex() : null;
        indexes.add(i);
        edgeLists.add(
            probes
                .computeIfAbsent(
                    new RequestKey(source.window(), source.neighbor(), ownVertex),
                    _ -> new Probe(source, new LinkedHashMap<>()))
                .edgesByVertex()
                .computeIfAbsent(source.vertex(), _ -> new ArrayList<>()));
      }
    }
    int limit = (int) Math.min(expansion.limit(), Math.max(minLimit, batchEdges / indexes.size()));
    // One more edge shows that a source exceeds the limit.
    long bytesPerEdge =
        runProbes(List.copyOf(probes.values()), limit < expansion.limit() ? limit + 1 : limit);
    for (int i = 0; i < indexes.size(); i++) {
      SourceState state = states[indexes.get(i)];
      state.bytesPerEdge = bytesPerEdge;
      if (edgeLists.get(i).size() > limit) {
        state.exceededLimit = limit;
      } else {
        state.edges = edgeLists.get(i);
        bufferedBytes += bytesPerEdge * edgeLists.get(i).size();
      }
    }
  }

  /** Fills the edge lists of {@code probes}, and returns the mean size of an edge. */
  private long runProbes(List<Probe> probes, int limit) {
    List<TraverseRequest> batch = new ArrayList<>(probes.size());
    for (Probe probe : probes) {
      batch.add(requests.createLimited(probe.firstSource(), probe.edgesByVertex().keySet(), limit));
    }
    List<byte[]> responses = client.readAll(batch, budget);
    long totalBytes = 0;
    long edgeCount = 0;
    for (int i = 0; i < responses.size(); i++) {
      Probe probe = probes.get(i);
      EdgeDecoder.Edges decoded = decodeEdges(responses.get(i));
      for (Edge edge : decoded.edges()) {
        VertexId origin =
            switch (expansion.direction()) {
              case OUT -> edge.id().source();
              case IN -> edge.id().target();
              case BOTH -> probe.firstSource().vertex();
            };
        requireNonNull(probe.edgesByVertex().get(origin)).add(edge);
      }
      totalBytes += decoded.estimatedBytes();
      budget.checkAllocation((double) totalBytes);
      edgeCount += decoded.edges().size();
    }
    return totalBytes / Math.max(1, edgeCount);
  }

  private Page<Expansion.Match> readHubPage(String pageToken, long remainingCount) {
    // A later page could not drop them, because a token is valid only with its filters.
    dropNeighborConditions();
    int pageSize = (int) Math.min(Math.min(BATCH_EDGES, maxRequestEdges), remainingCount);
    TraverseRequest request = requests.createPage(sources.get(nextIndex), pageSize, pageToken);
    EdgeDecoder.Edges page;
    try {
      page = decodeEdges(client.read(request, budget));
    } catch (CypherException e) {
      reduceRequests(e);
      return readHubPage(pageToken, remainingCount);
    }
    if (page.listChanged()) {
      throw new CypherException(
          ErrorKind.WRITE_CONFLICT,
          "The timestamp_ms of a relationship changed while its node's relationships were read in pages, so the result could miss or repeat it; retry, or narrow the pattern");
    }
    int index = nextIndex;
    List<Expansion.Match> matches =
        page.edges().stream().map(edge -> new Expansion.Match(index, edge, isUnfiltered)).toList();
    long pageBytes = bufferedBytes + page.estimatedBytes();
    if (!page.nextPageToken().isEmpty() && matches.size() < remainingCount) {
      String nextToken = page.nextPageToken();
      long nextCount = remainingCount - matches.size();
      return new Page<>(matches, pageBytes, () -> readHubPage(nextToken, nextCount));
    }
    return new Page<>(matches, pageBytes, ++nextIndex < states.length ? this::readPage : null);
  }

  /** Makes the next request smaller than one that got {@code error}, or throws that. */
  private void reduceRequests(CypherException error) {
    if (error.getKind() != ErrorKind.LIMIT_EXCEEDED
        || maxRequestEdges == 1
        || budget.getRemainingEdges() < 0) {
      throw error;
    }
    if (requests.hasNeighborConditions()) {
      dropNeighborConditions();
    } else {
      maxRequestEdges = Math.min(BATCH_EDGES, maxRequestEdges) / PROBE_GROWTH;
    }
  }

  private void dropNeighborConditions() {
    if (requests.hasNeighborConditions()) {
      requests = new ExpansionRequests(expansion.withoutNeighborConditions(), client);
      isUnfiltered = true;
    }
  }

  private EdgeDecoder.Edges decodeEdges(byte[] response) {
    return EdgeDecoder.decodeResponse(response, expansion.properties(), budget);
  }
}
