package io.raftgraph.engine.index;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Asks all nodes how far they have built the index of a layout. */
public final class IndexStates {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  private IndexStates() {}

  /**
   * Passes the states by node id to {@code onStates}. A node that holds no index, or does not
   * answer, is {@code UNDECLARED}. Asks nobody if {@code layout} is empty.
   */
  public static void query(
      EngineLoop loop,
      IndexLayout layout,
      Consumer<Map<Integer, TraversalIndexStatus.State>> onStates) {
    Map<Integer, TraversalIndexStatus.State> states = new TreeMap<>();
    if (layout.isEmpty()) {
      onStates.accept(states);
      return;
    }
    long fingerprint = layout.getFingerprint();
    List<NodeInfo> nodes = loop.getTopology().getClusterMap().getNodesList();
    for (NodeInfo node : nodes) {
      Consumer<TraversalIndexStatus.State> onState =
          state -> {
            states.put(node.getId(), state);
            if (states.size() == nodes.size()) {
              onStates.accept(states);
            }
          };
      loop.getCalls()
          .callNode(
              node.getId(),
              loop.getTopology().getMetadataShard(),
              MessageType.GET_INDEX_STATE,
              loop.getNowNs() + TIMEOUT_NS,
              ShardCall.of(
                  request -> request.writeLong(fingerprint),
                  reply ->
                      onState.accept(TraversalIndexStatus.State.forNumber(reply.readVarint32())),
                  _ -> onState.accept(TraversalIndexStatus.State.UNDECLARED)));
    }
  }

  /** {@code getState} gets the fingerprint of a layout. */
  static void install(EngineLoop controlLoop, LongFunction<TraversalIndexStatus.State> getState) {
    controlLoop
        .getCalls()
        .register(
            MessageType.GET_INDEX_STATE,
            (caller, request) -> {
              // The state is taken first, because taking it can send other messages.
              int stateNumber = getState.apply(request.readLong()).getNumber();
              caller.reply().writeVarint(stateNumber);
            });
  }
}
