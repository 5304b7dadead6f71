package io.raftgraph.server.cypher.store;

import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.TimeWindow;
import io.raftgraph.cypher.value.VertexId;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.Timestamps;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexIdList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Creates the traversals of one {@link Expansion}. */
final class ExpansionRequests {
  private static final List<String> IDENTITY_FIELDS =
      List.of("edges.source", "edges.label", "edges.target", "edges.key", "edges.timestamp_ms");

  /** A neighbor filter holds its candidates, so a request with more is refused early. */
  private static final int MAX_CANDIDATE_COUNT = 1 << 17;

  private final Expansion expansion;
  private final ReadClient client;
  private final Step template;

  ExpansionRequests(Expansion expansion, ReadClient client) {
    this.expansion = expansion;
    this.client = client;
    Step.Builder step =
        Step.newBuilder()
            .setDirection(
                switch (expansion.direction()) {
                  case OUT -> Direction.OUT;
                  case IN -> Direction.IN;
                  case BOTH -> Direction.BOTH;
                })
            .addAllLabels(selectStorable(expansion.labels()))
            .addAllVertexLabels(selectStorable(expansion.neighborLabels()));
    if (!expansion.edgeConditions().isEmpty()) {
      step.setEdgeFilter(Messages.toFilter(expansion.edgeConditions()));
    }
    if (!expansion.neighborConditions().isEmpty()) {
      step.setVertexFilter(Messages.toFilter(expansion.neighborConditions()));
    }
    template = step.build();
  }

  private static List<String> selectStorable(Set<String> labels) {
    return labels.isEmpty()
        ? List.of()
        : labels.stream().filter(Messages::isStorableLabel).toList();
  }

  boolean hasNeighborConditions() {
    return template.hasVertexFilter();
  }

  /** Returns false if no stored edge can match {@code source}, for which no request is valid. */
  boolean canMatch(Expansion.Source source) {
    return source.window().firstMs() <= source.window().lastMs()
        && Messages.isStorable(source.vertex())
        && (source.neighbor() == null || Messages.isStorable(source.neighbor()))
        && (template.getLabelsCount() > 0 || expansion.labels().isEmpty())
        && (template.getVertexLabelsCount() > 0 || expansion.neighborLabels().isEmpty());
  }

  /**
   * Selects the newest {@code limit} edges of each of {@code vertices}, with the window and the
   * neighbor of {@code source}.
   */
  TraverseRequest createLimited(Expansion.Source source, Collection<VertexId> vertices, int limit) {
    return createRequest(vertices).addSteps(createStep(source).setLimit(limit)).build();
  }

  TraverseRequest createPage(Expansion.Source source, int pageSize, String pageToken) {
    return createRequest(List.of(source.vertex()))
        .addSteps(createStep(source))
        .setPageSize(pageSize)
        .setPageToken(pageToken)
        .build();
  }

  private TraverseRequest.Builder createRequest(Collection<VertexId> vertices) {
    TraverseRequest.Builder request =
        client.createTraversal().setResult(TraverseRequest.Result.EDGES);
    vertices.forEach(vertex -> request.addStart(Messages.toMessage(vertex)));
    if (hasNeighborConditions()) {
      request.setMaxEdgesExamined(MAX_CANDIDATE_COUNT);
    }
    if (expansion.properties().isEmpty()) {
      request.addAllResponseFields(IDENTITY_FIELDS);
      if (client.isWritingStatement()) {
        request.addResponseFields("edges.version");
      }
      if (client.readsFollowers() || client.isWritingStatement()) {
        request.addResponseFields("shards");
      }
      // No names would select all properties, and a strict schema refuses an undeclared name.
      if (!client.isSchemaStrict()) {
        request.addEdgeProperties(DataMapping.KEY);
      }
    } else {
      request.addAllEdgeProperties(client.selectNames(expansion.properties()));
    }
    return request;
  }

  private Step.Builder createStep(Expansion.Source source) {
    Step.Builder step = template.toBuilder();
    TimeWindow window = source.window();
    if (window.firstMs() != Long.MIN_VALUE) {
      step.setFromMs(window.firstMs());
    }
    if (window.lastMs() != Long.MAX_VALUE) {
      step.setToMs(window.lastMs() + 1);
    }
    // A comparison is valid for any integer, whether or not it is pushed down.
    step.setAllowSmallTimestamps(
            Timestamps.isProbablyInSeconds(step.getFromMs())
                || Timestamps.isProbablyInSeconds(step.getToMs()))
        .setAllowLargeTimestamps(step.getFromMs() > Limits.MAX_TIMESTAMP_MS);
    return source.neighbor() == null
        ? step
        : step.setNeighbors(
            VertexIdList.newBuilder().addIds(Messages.toMessage(source.neighbor())));
  }
}
