package io.raftgraph.engine.schema;

import com.google.protobuf.Message;
import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.graph.schema.ElementChecker;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses one loop's queries that name what a strict schema does not declare. A query that passes
 * the cached schema runs at once: if that is outdated, the answer is still right. A refusal is
 * final, so the metadata group confirms it first.
 */
final class StrictQueryGate {
  private static final List<Message> QUERY_PROTOTYPES =
      List.of(
          GetRequest.getDefaultInstance(),
          TraverseRequest.getDefaultInstance(),
          FindPathsRequest.getDefaultInstance(),
          SubgraphRequest.getDefaultInstance(),
          ScanVerticesRequest.getDefaultInstance());

  /** A query that violates the cached schema. */
  private record DeferredQuery(
      QueryNames names, WireReader request, Runnable start, RequestContext context) {}

  private final EngineLoop loop;
  private final SchemaCache cache;
  private final WireReader input = new WireReader();
  private CompiledSchema schema = CompiledSchema.EMPTY;
  private ElementChecker checker = new ElementChecker(schema);

  /** The queries that wait for the next read of the schema. At most one read is in progress. */
  private List<DeferredQuery> deferredQueries = new ArrayList<>();

  private boolean isReading;

  private StrictQueryGate(EngineLoop loop, SchemaCache cache) {
    this.loop = loop;
    this.cache = cache;
  }

  static void install(EngineLoop loop, SchemaCache cache) {
    StrictQueryGate gate = new StrictQueryGate(loop, cache);
    for (Message prototype : QUERY_PROTOTYPES) {
      QueryNames names = QueryNames.create(prototype.getDescriptorForType());
      loop.getEndpoints()
          .wrapHandler(prototype.getClass(), handler -> gate.guardHandler(names, handler));
    }
  }

  private Endpoints.EncodedHandler guardHandler(
      QueryNames names, Endpoints.EncodedHandler handler) {
    return (bytes, offset, length, decoder, context) -> {
      if (!cache.getState().accepted().isStrict()
          || findViolation(names, input.wrap(bytes, offset, length)) == null) {
        handler.handleRequest(bytes, offset, length, decoder, context);
        return;
      }
      byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
      Runnable start = () -> handler.handleRequest(copy, 0, length, decoder, context);
      deferredQueries.add(new DeferredQuery(names, new WireReader(copy), start, context));
      confirmSchema();
    };
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable String findViolation(QueryNames names, WireReader request) {
    CompiledSchema accepted = cache.getState().accepted();
    if (accepted != schema) {
      schema = accepted;
      checker = new ElementChecker(accepted);
    }
    return names.findViolation(request, checker);
  }

  private void confirmSchema() {
    if (isReading || deferredQueries.isEmpty()) {
      return;
    }
    isReading = true;
    List<DeferredQuery> queries = deferredQueries;
    deferredQueries = new ArrayList<>();
    SchemaProgress.read(
        loop,
        progress -> {
          cache.offerState(progress.state());
          resumeQueries(queries, null);
        },
        error -> resumeQueries(queries, error));
  }

  private void resumeQueries(List<DeferredQuery> queries, @Nullable ErrorDetail readError) {
    isReading = false;
    for (DeferredQuery query : queries) {
      String violation = findViolation(query.names, query.request);
      if (violation == null) {
        query.start.run();
      } else if (readError == null) {
        query.context.fail(ErrorCode.INVALID_ARGUMENT, violation);
      } else {
        query.context.fail(
            ErrorCode.UNAVAILABLE,
            violation + " that this node has, and the metadata group cannot confirm that schema");
      }
    }
    confirmSchema();
  }
}
