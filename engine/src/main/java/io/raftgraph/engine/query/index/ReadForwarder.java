package io.raftgraph.engine.query.index;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestStage;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.SharedRound;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.ReadRequest;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;

/**
 * Sends covered reads from a node without a ready index to one that has it, for clients that call
 * only one node. A read that is declined or late runs on the shards. Owned by one loop.
 *
 * <pre>
 * call  = number of the request's type:i8, encoded request
 * reply = encoded response
 * </pre>
 */
public final class ReadForwarder {
  public static final Setting<Boolean> IS_ENABLED =
      Setting.ofBoolean(
          "query.forward_to_index",
          true,
          "Whether a node without a ready traversal index sends covered reads to a node with one.");

  private static final long REFRESH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Beyond the round trips. The shards are usually faster than an answer that is later. */
  private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(15);

  /** One to the index node, and its round to the voters. */
  private static final int ROUND_TRIP_COUNT = 2;

  private record Receiver(Endpoints.EncodedHandler handler, Endpoints.Decoder decoder) {}

  private final class Call extends ShardCall {
    private final PlannedRead read;
    private final int typeNumber;

    /** Valid while the call starts, which is when its only attempt is written. */
    private final Slice request;

    Call(PlannedRead read, int typeNumber, Slice request) {
      this.read = read;
      this.typeNumber = typeNumber;
      this.request = request;
    }

    @Override
    protected void writeRequest(WireWriter output) {
      request.writeTo(output.writeByte(typeNumber));
    }

    @Override
    protected void onReply(WireReader reply) {
      read.respond(
          reply.array(), reply.position(), reply.remaining(), loop.getNode().getFailures());
    }

    @Override
    protected void onFailure(ErrorDetail error) {
      failureCounter.increment();
      runOnShards.accept(read);
    }
  }

  private final EngineLoop loop;
  private final Consumer<PlannedRead> runOnShards;
  private final boolean isEnabled;
  private final Counter forwardCounter;
  private final Counter failureCounter;

  /** By the number of the field of {@link ReadRequest} that holds the request's type. */
  private final Map<Integer, Receiver> receivers = new HashMap<>();

  // The other nodes with a ready index.
  private final IntArrayList nodesInRack = new IntArrayList();
  private final IntArrayList nodesInOtherRacks = new IntArrayList();

  private long nextRefreshNs;
  private int rotation;

  ReadForwarder(EngineLoop loop, Consumer<PlannedRead> runOnShards) {
    this.loop = loop;
    this.runOnShards = runOnShards;
    this.isEnabled = loop.getSettings().get(IS_ENABLED);
    this.forwardCounter = loop.getMeterRegistry().counter("raftgraph.query.index.forwards");
    this.failureCounter = loop.getMeterRegistry().counter("raftgraph.query.index.failed.forwards");
    this.nextRefreshNs = loop.getNowNs();
    loop.getCalls().register(MessageType.INDEX_READ, this::onCall);
  }

  /** Passes the forwarded requests of one type to {@code handler}, and returns its number. */
  int addReceiver(Message prototype, Endpoints.EncodedHandler handler) {
    int typeNumber =
        ReadRequest.getDescriptor().getFields().stream()
            .filter(field -> field.getMessageType().equals(prototype.getDescriptorForType()))
            .findFirst()
            .orElseThrow()
            .getNumber();
    receivers.put(
        typeNumber,
        new Receiver(
            handler,
            (bytes, offset, length) ->
                new Slice()
                    .wrap(bytes, offset, length)
                    .parseMessage(prototype.getParserForType())));
    return typeNumber;
  }

  /** Returns false, and does nothing, unless an index node has spare capacity. */
  boolean tryForward(PlannedRead read, int typeNumber, Slice request) {
    int node =
        isEnabled && !(read.context() instanceof ForwardedRead) ? selectNode() : Topology.NO_NODE;
    if (node == Topology.NO_NODE) {
      return false;
    }
    forwardCounter.increment();
    SharedRound.endSharing(read.context());
    read.context().beginStage(RequestStage.FORWARD);
    long timeoutNs =
        TIMEOUT_NS + ROUND_TRIP_COUNT * loop.getNode().getPeerHealth().getLatencyNs(node);
    loop.getCalls()
        .callAnyLoop(
            node,
            MessageType.INDEX_READ,
            loop.getNowNs() + timeoutNs,
            new Call(read, typeNumber, request));
    return true;
  }

  private void onCall(Caller caller, WireReader body) {
    Receiver receiver = requireNonNull(receivers.get(body.readByte()));
    receiver.handler.handleRequest(
        body.array(),
        body.position(),
        body.remaining(),
        receiver.decoder,
        new ForwardedRead(caller));
  }

  private int selectNode() {
    if (loop.getNowNs() - nextRefreshNs >= 0) {
      refreshNodes();
    }
    rotation++;
    int node = selectNode(nodesInRack);
    return node != Topology.NO_NODE ? node : selectNode(nodesInOtherRacks);
  }

  private int selectNode(IntArrayList nodes) {
    for (int index = 0; index < nodes.size(); index++) {
      int node = nodes.getInt(Math.floorMod(rotation + index, nodes.size()));
      if (loop.getTopology().isConnected(node)
          && loop.getNode().getPeerHealth().canTakeLoad(node)) {
        return node;
      }
    }
    return Topology.NO_NODE;
  }

  private void refreshNodes() {
    nextRefreshNs = loop.getNowNs() + REFRESH_INTERVAL_NS;
    nodesInRack.clear();
    nodesInOtherRacks.clear();
    for (int node : loop.getNode().getIndexNodes().listReadyNodes()) {
      if (node != loop.getNodeId()) {
        boolean isInRack = findRack(node).equals(findRack(loop.getNodeId()));
        (isInRack ? nodesInRack : nodesInOtherRacks).addInt(node);
      }
    }
  }

  private Optional<String> findRack(int nodeId) {
    return loop.getTopology().getClusterMap().getNodesList().stream()
        .filter(node -> node.getId() == nodeId)
        .map(NodeInfo::getRack)
        .findFirst();
  }
}
