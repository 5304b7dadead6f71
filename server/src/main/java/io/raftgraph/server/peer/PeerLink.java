package io.raftgraph.server.peer;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.server.loop.ServerLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Keeps one loop connected to one peer for one purpose. Confined to that loop.
 *
 * <p>Both ends send on the same connection, so TCP acknowledgements travel with data. Either end
 * dials while it has no connection. If both dial at once, both send on the connection that the
 * lower node id dialed.
 */
final class PeerLink {
  private static final long MIN_REDIAL_DELAY_MS = 20;
  private static final long MAX_REDIAL_DELAY_MS = 500;

  private final Peer peer;
  private final PeerSockets sockets;
  private final EventLoop loop;
  private final PeerHello hello;
  private final FrameCodec.Receiver receiver;
  private final PeerSender sender;

  /** The open connections. The first is the one to send on. */
  private final ArrayDeque<Channel> channels = new ArrayDeque<>(2);

  private long redialDelayMs = MIN_REDIAL_DELAY_MS;
  private boolean hasOutboundChannel;
  private boolean isRedialScheduled;

  PeerLink(
      Peer peer,
      PeerSockets sockets,
      ServerLoop owner,
      PeerHello hello,
      FrameCodec.Receiver receiver) {
    this.peer = peer;
    this.sockets = sockets;
    this.loop = owner.getIoLoop();
    this.hello = hello;
    this.receiver = receiver;
    this.sender =
        new PeerSender(
            this::writeFrame,
            owner::addOutput,
            owner.getPacer()::getPacketGapNs,
            sockets.getSendBufferBytes(),
            System.nanoTime());
  }

  /**
   * Sends a batch, or drops it if there is no connection or a buffer is full. Thread-safe for a
   * live link.
   */
  void send(byte[] batch, int length) {
    if (hello.purpose() == PeerHello.Purpose.BULK) {
      writeFrame(batch, length);
    } else if (!sender.addBatch(batch, length)) {
      sockets.getDroppedFrames().increment();
    }
  }

  private void writeFrame(byte[] payload, int length) {
    Channel channel = channels.peekFirst();
    if (channel == null || !channel.isWritable()) {
      sockets.getDroppedFrames().increment();
      return;
    }
    sockets.getSentFrames().increment();
    FrameCodec.writeFrame(channel, payload, length);
  }

  /** Dials after a short delay, unless the peer has connected by then. Thread-safe. */
  void requestDial() {
    loop.schedule(this::dialIfDisconnected, MIN_REDIAL_DELAY_MS, TimeUnit.MILLISECONDS);
  }

  /**
   * Moves an accepted {@code channel} to this link's loop and completes its handshake. Thread-safe.
   */
  void acceptChannel(Channel channel) {
    channel
        .deregister()
        .addListener(
            _ ->
                loop.register(channel)
                    .addListener(
                        _ -> {
                          FrameCodec.writeFrame(channel, new byte[0]);
                          addChannel(channel, hello.receiverNode() < hello.senderNode());
                        }));
  }

  /** Thread-safe. */
  void closeMismatchedChannels() {
    loop.execute(
        () ->
            channels.stream()
                .filter(channel -> !peer.matchesCertificate(channel))
                .toList()
                .forEach(Channel::close));
  }

  private void dialIfDisconnected() {
    if (hasOutboundChannel || !channels.isEmpty() || peer.isClosed()) {
      return;
    }
    hasOutboundChannel = true;
    sockets.dial(
        loop,
        peer.getAddress(),
        hello,
        this::onHelloReply,
        () -> {
          hasOutboundChannel = false;
          scheduleRedial();
        });
  }

  /**
   * A peer replies with an empty frame. If its port is unbound and ephemeral, TCP can connect the
   * socket to itself, which echoes the hello.
   */
  private void onHelloReply(Channel channel, WireReader reply) {
    if (reply.remaining() == 0) {
      addChannel(channel, hello.senderNode() < hello.receiverNode());
    } else {
      // A reset avoids TIME_WAIT, which would keep the peer from binding its port.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.close();
    }
  }

  private void addChannel(Channel channel, boolean isPreferred) {
    if (!channel.isActive() || !peer.matchesCertificate(channel)) {
      channel.close();
      return;
    }
    FrameCodec.finishHandshake(channel, receiver);
    if (isPreferred) {
      channels.addFirst(channel);
    } else {
      channels.addLast(channel);
    }
    redialDelayMs = MIN_REDIAL_DELAY_MS;
    if (channels.size() == 1) {
      peer.onLinkConnected();
    }
    channel.closeFuture().addListener(_ -> removeChannel(channel));
  }

  private void removeChannel(Channel channel) {
    channels.remove(channel);
    if (channels.isEmpty()) {
      peer.onLinkDisconnected();
      scheduleRedial();
    }
  }

  private void scheduleRedial() {
    if (isRedialScheduled || loop.isShuttingDown()) {
      return;
    }
    isRedialScheduled = true;
    loop.schedule(
        () -> {
          isRedialScheduled = false;
          dialIfDisconnected();
        },
        redialDelayMs,
        TimeUnit.MILLISECONDS);
    redialDelayMs = Math.min(4 * redialDelayMs, MAX_REDIAL_DELAY_MS);
  }
}
