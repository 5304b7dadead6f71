package io.raftgraph.bolt.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.NetUtil;
import io.raftgraph.bolt.codec.BoltFailure;
import io.raftgraph.bolt.codec.Chunks;
import io.raftgraph.bolt.codec.Handshake;
import io.raftgraph.cypher.session.CypherSession;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of a connection that runs on its event loop: the handshake, framing and timers. */
public final class BoltHandler extends ChannelInboundHandlerAdapter implements Chunks.Listener {
  static final int MAX_UNAUTHENTICATED_MESSAGE_BYTES = 16 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(BoltHandler.class);
  private static final long KEEP_ALIVE_INTERVAL_MS = BoltSession.RECEIVE_TIMEOUT.toMillis() / 4;

  private final BoltContext context;
  private final Channel channel;
  private final ByteBuf handshake =
      Unpooled.buffer(Handshake.REQUEST_BYTES, Handshake.REQUEST_BYTES);
  private final Chunks chunks;
  private final Inbox inbox;
  private final Outbox outbox;
  private final Runnable onFirstAuthentication;
  private final Future<?> authenticationTimer;
  private volatile @Nullable BoltSession session;
  private boolean hasAuthenticated;

  /**
   * Must be called on the loop of {@code channel}, which also runs {@code onFirstAuthentication}.
   */
  public BoltHandler(BoltContext context, Channel channel, Runnable onFirstAuthentication) {
    this.context = context;
    this.channel = channel;
    this.onFirstAuthentication = onFirstAuthentication;
    chunks = new Chunks(context.memory(), this);
    inbox = new Inbox(channel, context.memory());
    outbox = new Outbox(channel, context.idleTimeout());
    authenticationTimer =
        channel
            .eventLoop()
            .schedule(() -> channel.close(), context.idleTimeout().toNanos(), TimeUnit.NANOSECONDS);
    channel.closeFuture().addListener(_ -> onClosed());
  }

  /** Returns whether a request is being answered, or its response is unsent. Thread-safe. */
  public boolean isResponding() {
    return session != null && (!inbox.isReaderWaiting() || outbox.isWriting());
  }

  /** Returns whether closing the connection would lose nothing. Thread-safe. */
  public boolean isIdle() {
    BoltSession current = session;
    return current == null || (!isResponding() && !current.hasOpenWork());
  }

  @Override
  public void channelRead(ChannelHandlerContext handlerContext, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      if (handshake.isWritable()) {
        input.readBytes(handshake, Math.min(handshake.writableBytes(), input.readableBytes()));
        continueHandshake();
      }
      if (session != null && channel.isOpen()) {
        chunks.readChunks(input);
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext handlerContext) {
    inbox.wakeReader();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
    // The message may quote the input.
    LOG.debug(
        "closing the Bolt connection from {} after {}",
        channel.remoteAddress(),
        cause.getClass().getName());
    channel.close();
  }

  @Override
  public int getMaxMessageBytes() {
    return hasAuthenticated ? context.maxMessageBytes() : MAX_UNAUTHENTICATED_MESSAGE_BYTES;
  }

  @Override
  public void onMessage(byte[] message) {
    inbox.addEntry(new Inbox.Entry(message, null), this::cancelStatement);
  }

  @Override
  public void onRefusedMessage(BoltFailure failure) {
    inbox.addEntry(new Inbox.Entry(new byte[0], failure), this::cancelStatement);
  }

  private void continueHandshake() {
    if (handshake.readableBytes() >= Integer.BYTES && handshake.getInt(0) != Handshake.MAGIC) {
      channel.close();
    } else if (!handshake.isWritable()) {
      int minorVersion = Handshake.selectMinorVersion(handshake);
      ByteBuf response = Unpooled.copyInt(Handshake.encodeResponse(minorVersion));
      if (minorVersion == Handshake.NO_VERSION) {
        channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
      } else {
        channel.writeAndFlush(response);
        startSession(minorVersion);
      }
    }
  }

  private void startSession(int minorVersion) {
    String id = "bolt-" + channel.id().asShortText();
    BoltSession started =
        new BoltSession(
            context, minorVersion, id, this::openCypherSession, new RequestReader(inbox, outbox));
    session = started;
    Thread.ofVirtual().name(id).start(started);
    Future<?> timer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::sendKeepAlive,
                KEEP_ALIVE_INTERVAL_MS,
                KEEP_ALIVE_INTERVAL_MS,
                TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  /** Called on the connection's thread. The loop that opens a session coordinates its requests. */
  private CypherSession openCypherSession(@Nullable String token) {
    try {
      return CompletableFuture.supplyAsync(() -> authenticate(token), channel.eventLoop()).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private CypherSession authenticate(@Nullable String token) {
    CypherSession opened =
        context
            .cypher()
            .openSession(
                token,
                channel.remoteAddress() instanceof InetSocketAddress address
                    ? NetUtil.toSocketAddressString(address)
                    : "");
    if (!hasAuthenticated && channel.isOpen()) {
      hasAuthenticated = true;
      authenticationTimer.cancel(false);
      onFirstAuthentication.run();
    }
    return opened;
  }

  /** The outbox writes only whole messages, so the empty chunk cannot end one. */
  private void sendKeepAlive() {
    if (hasAuthenticated
        && !inbox.isReaderWaiting()
        && !outbox.isWriting()
        && channel.isWritable()) {
      channel.writeAndFlush(Unpooled.copyShort(0));
    }
  }

  private void cancelStatement() {
    BoltSession current = session;
    if (current != null) {
      current.cancelStatement();
    }
  }

  private void onClosed() {
    authenticationTimer.cancel(false);
    chunks.releaseMessage();
    inbox.close();
    cancelStatement();
  }
}
