package io.raftgraph.engine.archive;

import com.google.protobuf.MessageLite;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.ArchiveSource;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.concurrent.Executor;

/** One request of an archiver, on the loop of its replica. Only its first result counts. */
final class SourceCall {
  private final ArchiveSource source;
  private final Replica replica;
  private final Executor clientLoop;
  private final RequestContext context;
  private boolean isCompleted;

  SourceCall(ArchiveSource source, Replica replica, Executor clientLoop, RequestContext context) {
    this.source = source;
    this.replica = replica;
    this.clientLoop = clientLoop;
    this.context = context;
  }

  Replica getReplica() {
    return replica;
  }

  /** Returns whether the replica serves the requested history, and otherwise fails the call. */
  boolean checkReplica() {
    Topology topology = replica.getLoop().getTopology();
    if (topology.getClusterMap().getClusterId() != source.getClusterId()
        || topology.getPlanId() != source.getPlanId()) {
      fail(ErrorCode.UNAVAILABLE, "has another cluster_id or plan_id");
    } else if (!replica.isCurrent()) {
      fail(ErrorCode.UNAVAILABLE, "is recovering");
    }
    return !isCompleted;
  }

  /** A recovery plan that started meanwhile may have replaced the files that were read. */
  void respond(MessageLite response) {
    if (checkReplica()) {
      isCompleted = true;
      clientLoop.execute(() -> context.respond(response));
    }
  }

  /** {@code predicate} completes a sentence whose subject is the replica. */
  void fail(ErrorCode code, String predicate) {
    if (!isCompleted) {
      isCompleted = true;
      String message =
          "shard %d on node %d %s"
              .formatted(replica.getShard(), replica.getLoop().getNodeId(), predicate);
      clientLoop.execute(() -> context.fail(code, message));
    }
  }

  void failRead(String cause) {
    fail(ErrorCode.UNAVAILABLE, "cannot read its files: " + cause);
  }
}
