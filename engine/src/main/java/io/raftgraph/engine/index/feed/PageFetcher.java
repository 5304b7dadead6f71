package io.raftgraph.engine.index.feed;

import io.raftgraph.engine.repair.SourceWindow;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Fetches the pages of the shards of one loop, from one replica at a time. A {@link SourceWindow}
 * bounds the requests to each node. A request times out only if its node neither reports it as
 * queued nor answers an earlier one. Owned by that loop.
 */
final class PageFetcher {
  /**
   * One page.
   *
   * @param isNeeded if false when the request's turn comes, it fails without being sent
   * @param onReply gets the node that answered, and the reply, which is valid during the call
   * @param onFailure gets the last refusal of a replica, or else UNAVAILABLE
   */
  record Request(
      int shard,
      MessageType type,
      Consumer<WireWriter> body,
      BooleanSupplier isNeeded,
      BiConsumer<Integer, WireReader> onReply,
      Consumer<ErrorCode> onFailure) {}

  private static final class Source {
    final SourceWindow window = new SourceWindow();

    /** In the order in which they were sent. */
    final List<PageCall> calls = new ArrayList<>();
  }

  private final EngineLoop loop;
  private final Map<Integer, Source> sourcesByNode = new HashMap<>();

  PageFetcher(EngineLoop loop) {
    this.loop = loop;
  }

  /**
   * Tries {@code firstNode} first, or the local replica if that is {@link Topology#NO_NODE}, and
   * nodes that are down last.
   */
  void fetchPage(int firstNode, Request request) {
    List<Integer> nodes = new ArrayList<>(loop.getTopology().getReplicaNodes(request.shard()));
    Collections.shuffle(nodes, loop.getRandom());
    nodes.sort(
        Comparator.comparing(this::isDown)
            .thenComparing(nodeId -> nodeId != firstNode)
            .thenComparing(nodeId -> nodeId != loop.getNodeId()));
    tryNextNode(request, nodes, ErrorCode.UNAVAILABLE);
  }

  private boolean isDown(int nodeId) {
    return loop.getNode().getPeerHealth().getState(nodeId) == PeerHealth.State.DOWN;
  }

  private void tryNextNode(Request request, List<Integer> nodes, ErrorCode lastRefusal) {
    if (nodes.isEmpty() || !request.isNeeded().getAsBoolean()) {
      loop.runNextCycle(() -> request.onFailure().accept(lastRefusal));
      return;
    }
    int nodeId = nodes.removeFirst();
    Source source = sourcesByNode.computeIfAbsent(nodeId, _ -> new Source());
    Consumer<ErrorCode> onFailure =
        code -> tryNextNode(request, nodes, code == ErrorCode.UNAVAILABLE ? lastRefusal : code);
    source.window.submitRequest(
        () -> {
          if (request.isNeeded().getAsBoolean()) {
            new PageCall(source, request, onFailure).send(nodeId);
          } else {
            loop.runNextCycle(source.window::releaseSlot);
            onFailure.accept(ErrorCode.UNAVAILABLE);
          }
        },
        () -> onFailure.accept(ErrorCode.UNAVAILABLE));
  }

  private final class PageCall extends ShardCall {
    private final Source source;
    private final Request request;
    private final Consumer<ErrorCode> onFailure;
    private final long startNs = loop.getNowNs();
    private final long timeoutNs;
    private long progressNs = startNs;

    PageCall(Source source, Request request, Consumer<ErrorCode> onFailure) {
      this.source = source;
      this.request = request;
      this.onFailure = onFailure;
      this.timeoutNs = source.window.getTimeoutNs();
    }

    void send(int nodeId) {
      source.calls.add(this);
      loop.getCalls().callNode(nodeId, request.shard(), request.type(), startNs + timeoutNs, this);
    }

    @Override
    protected void writeRequest(WireWriter output) {
      request.body().accept(output);
    }

    @Override
    protected void onQueued() {
      restartTimeout();
    }

    @Override
    protected void onReply(WireReader reply) {
      // The replies to later requests may be behind this one on the link.
      int index = source.calls.indexOf(this);
      source.calls.remove(index);
      source.calls.subList(index, source.calls.size()).forEach(PageCall::restartTimeout);
      request.onReply().accept(getNodeId(), reply);
      source.window.releaseAfterReply(loop.getNowNs() - startNs);
    }

    @Override
    protected void onFailure(ErrorDetail error) {
      source.calls.remove(this);
      if (loop.getNowNs() - progressNs >= timeoutNs) {
        source.window.releaseAfterTimeout(timeoutNs);
      } else {
        source.window.releaseSlot();
      }
      onFailure.accept(error.getCode());
    }

    private void restartTimeout() {
      progressNs = loop.getNowNs();
      loop.getCalls().extendDeadline(this, progressNs + timeoutNs);
    }
  }
}
