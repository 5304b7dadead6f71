package io.raftgraph.engine.runtime;

import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends a node's batches, through a third node where {@link RelaySelector} has found the direct
 * link broken. Two leaders that cannot reach each other both keep their majorities, so without a
 * relay the edges between their shards would wait until the link heals. Thread-safe.
 */
public final class Routes {
  private final Platform platform;

  /** Immutable, and empty unless a link is broken. */
  private volatile Map<Integer, Integer> relaysByPeer = Map.of();

  /**
   * Returns whether a message with {@code typeId} may hold a call, and so must arrive at most once.
   */
  public static boolean mayHoldCall(int typeId) {
    return typeId == MessageType.CALL.id()
        || typeId == MessageType.RELAY_FORWARD.id()
        || typeId == MessageType.RELAY_FORWARDED.id();
  }

  Routes(Platform platform) {
    this.platform = platform;
  }

  /** Registers the handlers on loop 0, to which all forwarded batches are addressed. */
  void registerHandlers(EngineLoop loop) {
    Messenger messenger = loop.getMessenger();
    messenger.register(
        MessageType.RELAY_FORWARD,
        (originId, _, _, body) -> {
          int targetId = body.readVarint32();
          boolean isBulk = body.readBoolean();
          byte[] batch = wrapBatch(MessageType.RELAY_FORWARDED, originId, isBulk, body);
          platform.send(loop.getIndex(), targetId, isBulk, batch, batch.length);
        });
    messenger.register(
        MessageType.RELAY_FORWARDED,
        (_, _, _, body) -> {
          int originId = body.readVarint32();
          body.readBoolean();
          messenger.dispatch(originId, body.array(), body.position(), body.remaining());
        });
  }

  /** Returns the node that relays to {@code peerId}, or {@link Topology#NO_NODE}. */
  public int getRelay(int peerId) {
    Map<Integer, Integer> relays = relaysByPeer;
    return relays.isEmpty() ? Topology.NO_NODE : relays.getOrDefault(peerId, Topology.NO_NODE);
  }

  /** Only one thread may call this. */
  void setRelay(int peerId, int relayId) {
    Map<Integer, Integer> relays = new HashMap<>(relaysByPeer);
    relays.put(peerId, relayId);
    relays.remove(peerId, Topology.NO_NODE);
    relaysByPeer = Map.copyOf(relays);
  }

  /** Like {@link Platform#send}, on the present route. */
  void send(int loopIndex, int nodeId, boolean isBulk, byte[] batch, int length) {
    sendVia(getRelay(nodeId), loopIndex, nodeId, isBulk, batch, length);
  }

  void sendVia(int relayId, int loopIndex, int nodeId, boolean isBulk, byte[] batch, int length) {
    if (relayId == Topology.NO_NODE) {
      platform.send(loopIndex, nodeId, isBulk, batch, length);
    } else {
      sendToRelay(relayId, loopIndex, nodeId, isBulk, batch, length);
    }
  }

  /**
   * A method of its own, because its first use, after a peer's crash, would discard the compiled
   * code of its callers.
   */
  private void sendToRelay(
      int relayId, int loopIndex, int nodeId, boolean isBulk, byte[] batch, int length) {
    byte[] wrapped =
        wrapBatch(MessageType.RELAY_FORWARD, nodeId, isBulk, new WireReader(batch, 0, length));
    platform.send(loopIndex, relayId, isBulk, wrapped, wrapped.length);
  }

  /** Returns a batch of one message for loop 0, after the stamp that {@code writeStamp} may add. */
  static byte[] createBatch(
      Consumer<MessageBatch> writeStamp, MessageType type, Consumer<WireWriter> writeBody) {
    MessageBatch batch = new MessageBatch(Topology.NO_NODE, -1, false);
    writeStamp.accept(batch);
    writeBody.accept(batch.beginMessage(MessageBatch.encodeHeader(type.id(), 0, ~0)));
    return batch.takeBytes();
  }

  private static byte[] wrapBatch(MessageType type, int nodeId, boolean isBulk, WireReader batch) {
    return createBatch(
        _ -> {},
        type,
        body ->
            body.writeVarint(nodeId)
                .writeBoolean(isBulk)
                .writeRaw(batch.array(), batch.position(), batch.remaining()));
  }
}
