package io.raftgraph.server;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.slf4j.LoggerFactory;

/**
 * Resets one connection to the node's own plaintext gRPC listener. The first reset loads and links
 * library code for about 8 ms, which would otherwise stall the loops when many clients leave at
 * once. See journal/stream-pacing.md.
 */
final class ConnectionWarmUp {
  private static final int TIMEOUT_MS = 5000;
  private static final byte[] EMPTY_SETTINGS_FRAME = {
    0, 0, 0, Http2FrameTypes.SETTINGS, 0, 0, 0, 0, 0
  };

  /** The node's SETTINGS, WINDOW_UPDATE and acknowledgement of {@link #EMPTY_SETTINGS_FRAME}. */
  private static final int HANDSHAKE_FRAME_COUNT = 3;

  private ConnectionWarmUp() {}

  static void start(InetSocketAddress listenAddress) {
    InetSocketAddress address =
        listenAddress.getAddress().isAnyLocalAddress()
            ? new InetSocketAddress(InetAddress.getLoopbackAddress(), listenAddress.getPort())
            : listenAddress;
    Thread.ofPlatform().name("connection-warm-up").daemon().start(() -> resetConnection(address));
  }

  private static void resetConnection(InetSocketAddress address) {
    try (Socket socket = new Socket()) {
      socket.connect(address, TIMEOUT_MS);
      socket.setSoTimeout(TIMEOUT_MS);
      socket.setSoLinger(true, 0);
      socket.getOutputStream().write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
      socket.getOutputStream().write(EMPTY_SETTINGS_FRAME);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      for (int count = 0; count < HANDSHAKE_FRAME_COUNT; count++) {
        int payloadBytes = input.readInt() >>> Byte.SIZE;
        input.skipNBytes((long) Http2CodecUtil.FRAME_HEADER_LENGTH - Integer.BYTES + payloadBytes);
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(ConnectionWarmUp.class).debug("cannot warm up the gRPC listener", e);
    }
  }
}
