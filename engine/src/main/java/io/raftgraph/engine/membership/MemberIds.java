package io.raftgraph.engine.membership;

import io.raftgraph.engine.metadata.MetadataImage;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.NodeInfo;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Asks the metadata group which nodes are in the cluster. */
public final class MemberIds {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private MemberIds() {}

  /** The read is linearizable, and completes on {@code loop}. Thread-safe. */
  public static CompletableFuture<Set<Integer>> readIds(EngineLoop loop) {
    CompletableFuture<Set<Integer>> ids = new CompletableFuture<>();
    loop.execute(
        () ->
            SystemValueCalls.list(
                loop,
                loop.getTopology().getMetadataShard(),
                SystemKeys.CLUSTER_MAP,
                loop.getNowNs() + TIMEOUT_NS,
                values -> ids.complete(decodeIds(loop, values)),
                error -> ids.completeExceptionally(new RaftGraphException(error))));
    return ids;
  }

  private static Set<Integer> decodeIds(EngineLoop loop, Map<String, SystemValue> values) {
    return MetadataImage.decodeMap(
            values.get(SystemKeys.CLUSTER_MAP), loop.getTopology().getClusterMap())
        .getNodesList()
        .stream()
        .map(NodeInfo::getId)
        .collect(Collectors.toSet());
  }
}
