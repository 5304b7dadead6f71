package io.raftgraph.engine.query;

import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.EdgePosition;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.function.Consumer;

/** Reads one page of a vertex's edges. The next page begins with a seek, not with a scan. */
final class EdgePage {
  private EdgePage() {}

  /** Expands {@code start} by one page, and writes {@code next_page_token} if there is another. */
  static void read(
      QueryExecution execution,
      TraverseRequest request,
      SliceTable start,
      ExpandOutput output,
      Consumer<Hop> onComplete) {
    TraverseRequest query =
        TraverseRequest.newBuilder()
            .addStart(request.getStart(0))
            .addSteps(request.getSteps(0))
            .build();
    EdgePosition after =
        request.getPageToken().isEmpty()
            ? null
            : PageToken.decode(request.getPageToken(), query, EdgePage::readPosition);
    long pageSize = Integer.toUnsignedLong(request.getPageSize());
    execution.beginStep(1);
    new Expansion(request.getSteps(0), pageSize, after, output, Expansion.Input.START, List.of())
        .selectEdges(
            execution,
            start,
            hop -> finishPage(execution, query, hop, () -> onComplete.accept(hop)));
  }

  private static void finishPage(
      QueryExecution execution, TraverseRequest query, Hop hop, Runnable next) {
    byte status = EdgeListReader.getStatus(hop.edgeLists().get(0));
    hop.reportStatuses(execution, false);
    hop.forEachEdge(
        execution,
        (_, edge) -> {
          if (status == EdgeListReader.LIMITED && !edge.hasNext()) {
            WireWriter position = new WireWriter();
            edge.getPosition().writeTo(position);
            PageToken.writeField(query, position, execution.getResponse());
          }
        },
        next);
  }

  private static EdgePosition readPosition(WireReader input) {
    EdgePosition position = EdgePosition.readFrom(input);
    PageToken.validateVertex(position.neighbor());
    return position;
  }
}
