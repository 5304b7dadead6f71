package io.raftgraph.client;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.SubgraphResponse;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;

/**
 * A request message with what is needed to route it and to parse its response.
 *
 * @param vertex the vertex whose shard should receive the request
 * @param timeoutMs 0 selects the client's timeout
 */
record TypedCall<R>(
    CallType type,
    MessageLite request,
    VertexId vertex,
    int timeoutMs,
    Consistency consistency,
    Parser<R> parser) {

  static TypedCall<WriteResponse> of(WriteRequest request) {
    VertexId vertex =
        request.getMutationsCount() == 0
            ? VertexId.getDefaultInstance()
            : Mutations.getDecidingVertex(request.getMutations(0));
    return new TypedCall<>(
        CallType.WRITE,
        request,
        vertex,
        request.getTimeoutMs(),
        Consistency.LEADER,
        WriteResponse.parser());
  }

  static TypedCall<GetResponse> of(GetRequest request) {
    VertexId vertex = request.hasEdge() ? request.getEdge().getSource() : request.getVertex();
    return new TypedCall<>(
        CallType.GET,
        request,
        vertex,
        request.getTimeoutMs(),
        request.getConsistency(),
        GetResponse.parser());
  }

  static TypedCall<TraverseResponse> of(TraverseRequest request) {
    VertexId vertex =
        request.getStartCount() == 0 ? VertexId.getDefaultInstance() : request.getStart(0);
    return new TypedCall<>(
        CallType.TRAVERSE,
        request,
        vertex,
        request.getTimeoutMs(),
        request.getConsistency(),
        TraverseResponse.parser());
  }

  static TypedCall<FindPathsResponse> of(FindPathsRequest request) {
    return new TypedCall<>(
        CallType.FIND_PATHS,
        request,
        request.getStart(),
        request.getTimeoutMs(),
        request.getConsistency(),
        FindPathsResponse.parser());
  }

  static TypedCall<SubgraphResponse> of(SubgraphRequest request) {
    return new TypedCall<>(
        CallType.SUBGRAPH,
        request,
        request.getStart(),
        request.getTimeoutMs(),
        request.getConsistency(),
        SubgraphResponse.parser());
  }

  static TypedCall<ScanVerticesResponse> of(ScanVerticesRequest request) {
    // Any node can coordinate a page. Hashing the page token spreads the pages over the nodes.
    VertexId vertex = Elements.createVertexId(request.getLabel(), request.getPageToken());
    return new TypedCall<>(
        CallType.SCAN_VERTICES,
        request,
        vertex,
        request.getTimeoutMs(),
        request.getConsistency(),
        ScanVerticesResponse.parser());
  }

  TypedCall<R> withRequest(MessageLite newRequest) {
    return new TypedCall<>(type, newRequest, vertex, timeoutMs, consistency, parser);
  }
}
