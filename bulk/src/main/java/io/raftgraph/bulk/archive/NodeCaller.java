package io.raftgraph.bulk.archive;

import io.grpc.MethodDescriptor;
import io.raftgraph.protocol.RaftGraphException;

/** Makes one attempt of a call to one node, and blocks. Thread-safe. */
public interface NodeCaller {
  /** Throws {@link RaftGraphException} if the node refuses the call or does not answer. */
  <Q, R> R callNode(String address, MethodDescriptor<Q, R> method, Q request);
}
