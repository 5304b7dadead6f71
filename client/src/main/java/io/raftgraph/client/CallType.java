package io.raftgraph.client;

import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.WriteRequest;

/** The operations that the batch RPC carries. */
public enum CallType {
  WRITE(BatchCall.WRITE_FIELD_NUMBER, WriteRequest.TIMEOUT_MS_FIELD_NUMBER),
  GET(BatchCall.GET_FIELD_NUMBER, GetRequest.TIMEOUT_MS_FIELD_NUMBER),
  TRAVERSE(BatchCall.TRAVERSE_FIELD_NUMBER, TraverseRequest.TIMEOUT_MS_FIELD_NUMBER),
  FIND_PATHS(BatchCall.FIND_PATHS_FIELD_NUMBER, FindPathsRequest.TIMEOUT_MS_FIELD_NUMBER),
  SUBGRAPH(BatchCall.SUBGRAPH_FIELD_NUMBER, SubgraphRequest.TIMEOUT_MS_FIELD_NUMBER),
  SCAN_VERTICES(BatchCall.SCAN_VERTICES_FIELD_NUMBER, ScanVerticesRequest.TIMEOUT_MS_FIELD_NUMBER);

  final int batchFieldNumber;
  final int timeoutFieldNumber;

  CallType(int batchFieldNumber, int timeoutFieldNumber) {
    this.batchFieldNumber = batchFieldNumber;
    this.timeoutFieldNumber = timeoutFieldNumber;
  }
}
