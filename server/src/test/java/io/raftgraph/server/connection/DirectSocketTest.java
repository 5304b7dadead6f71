package io.raftgraph.server.connection;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.raftgraph.server.loop.Pacer;
import io.raftgraph.server.loop.ServerLoops;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A server echoes frames, and declines to read those directly whose length is a multiple of 7. */
class DirectSocketTest {
  enum Security {
    NONE,
    TLS_AS_FOR_PEERS,
    TLS_AS_FOR_GRPC
  }

  private static final Framing FRAMING = new Framing(0, Integer.BYTES, 0, Integer.BYTES);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final ServerLoops loops = new ServerLoops(1, new Pacer(Duration.ZERO));
  private final Random random = new Random(1);
  private final AtomicInteger frameCount = new AtomicInteger();
  private final AtomicInteger directReadCount = new AtomicInteger();
  private final AtomicInteger directWriteCount = new AtomicInteger();
  private final CompletableFuture<Boolean> serverClosed = new CompletableFuture<>();
  private final Socket tcpSocket = new Socket();
  private Socket client = tcpSocket;

  @BeforeEach
  void requireEpoll() {
    assumeTrue(Epoll.isAvailable());
  }

  @AfterEach
  void closeSockets() throws IOException {
    tcpSocket.close();
    loops.close();
  }

  @ParameterizedTest
  @EnumSource
  void completeFramesBypassThePipelineAgainAfterItHadOne(Security security) throws Exception {
    connect(security);
    int writeCount = directWriteCount.get();

    for (int length : new int[] {100, 70, 100, 100}) {
      assertEcho(createFrame(length));
    }

    assertThat(directReadCount).hasValue(3);
    assertThat(directWriteCount).hasValue(writeCount + 4);
  }

  @ParameterizedTest
  @EnumSource
  void splitFramesKeepTheirOrderWhileTheClientDoesNotRead(Security security) throws Exception {
    connect(security);
    for (int round = 0; round < 20; round++) {
      int expectedCount = frameCount.get() + 40;
      ByteArrayOutputStream frames = new ByteArrayOutputStream();
      for (int count = 0; count < 40; count++) {
        frames.writeBytes(createFrame(random.nextInt(1 << (1 + random.nextInt(18)))));
      }
      byte[] bytes = frames.toByteArray();
      for (int offset = 0; offset < bytes.length; ) {
        int length = Math.min(bytes.length - offset, 1 + random.nextInt(1 << random.nextInt(17)));
        client.getOutputStream().write(bytes, offset, length);
        offset += length;
      }
      await()
          .pollInterval(Duration.ofMillis(1))
          .atMost(TIMEOUT)
          .until(() -> frameCount.get() == expectedCount);

      assertThat(client.getInputStream().readNBytes(bytes.length)).isEqualTo(bytes);
    }
  }

  @Test
  void sessionSurvivesKeyUpdates() throws Exception {
    connect(Security.TLS_AS_FOR_GRPC);

    for (int round = 0; round < 3; round++) {
      ((SSLSocket) client).startHandshake();
      assertEcho(createFrame(100));
    }

    assertThat(directReadCount).hasValue(3);
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void recordWithAWrongTagClosesTheConnection(Security security) throws Exception {
    connect(security);
    byte[] record = ByteBuffer.allocate(45).put(new byte[] {23, 3, 3, 0, 40}).array();

    tcpSocket.getOutputStream().write(record);

    assertThat(serverClosed).succeedsWithin(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(frameCount).hasValue(1);
  }

  @Test
  void frameBeforeTheEndOfTheSessionIsDelivered() throws Exception {
    connect(Security.TLS_AS_FOR_PEERS);

    client.getOutputStream().write(createFrame(100));
    client.shutdownOutput();

    assertThat(serverClosed).succeedsWithin(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(frameCount).hasValue(2);
  }

  private byte[] createFrame(int length) {
    byte[] frame = new byte[Integer.BYTES + length];
    random.nextBytes(frame);
    return ByteBuffer.wrap(frame).putInt(length).array();
  }

  private void assertEcho(byte[] frame) throws IOException {
    client.getOutputStream().write(frame);
    assertThat(client.getInputStream().readNBytes(frame.length)).isEqualTo(frame);
  }

  /** Ends with the first frame, which starts the direct reads and writes. */
  private void connect(Security security) throws Exception {
    SslContext tls = createServerContext();
    Channel listener =
        new ServerBootstrap()
            .group(loops.createGroup())
            .channel(EpollServerSocketChannel.class)
            .childOption(ChannelOption.SO_SNDBUF, 64 << 10)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addHandlers(channel, security, tls);
                  }
                })
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .sync()
            .channel();
    tcpSocket.setTcpNoDelay(true);
    tcpSocket.setSoTimeout((int) TIMEOUT.toMillis());
    tcpSocket.connect(listener.localAddress());
    if (security != Security.NONE) {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
      client = context.getSocketFactory().createSocket(tcpSocket, "localhost", 0, true);
    }
    assertEcho(createFrame(1));
    listener.close();
  }

  private void addHandlers(Channel channel, Security security, SslContext tls) {
    DirectSocket.install(channel, FRAMING, 4);
    if (security != Security.NONE) {
      channel
          .pipeline()
          .addLast(
              security == Security.TLS_AS_FOR_PEERS
                  ? tls.newHandler(channel.alloc())
                  : new SslHandler(tls.newEngine(channel.alloc())));
    }
    channel.pipeline().addLast(new LengthFieldBasedFrameDecoder(1 << 20, 0, Integer.BYTES));
    channel.pipeline().addLast(new Echo(channel));
    channel.closeFuture().addListener(_ -> serverClosed.complete(true));
  }

  private static SslContext createServerContext() throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    X500Name name = new X500Name("CN=localhost");
    Date end = Date.from(Instant.parse("9999-01-01T00:00:00Z"));
    var certificate =
        new JcaX509v3CertificateBuilder(
                name, BigInteger.ONE, Date.from(Instant.EPOCH), end, name, keys.getPublic())
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
    return SslContextBuilder.forServer(
            keys.getPrivate(), new JcaX509CertificateConverter().getCertificate(certificate))
        .sslProvider(SslProvider.OPENSSL)
        .build();
  }

  private final class Echo extends SimpleChannelInboundHandler<ByteBuf>
      implements DirectSocket.FrameReader {
    private final Channel channel;
    private final DirectSocket socket;

    Echo(Channel channel) {
      this.channel = channel;
      this.socket = requireNonNull(DirectSocket.find(channel));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      socket.start(this);
      sendFrame(ByteBufUtil.getBytes(frame));
    }

    @Override
    public boolean tryReadFrame(ByteBuffer input, int offset, int frameBytes) {
      if (input.getInt(offset) % 7 == 0) {
        return false;
      }
      byte[] frame = new byte[frameBytes];
      input.get(offset, frame);
      directReadCount.incrementAndGet();
      sendFrame(frame);
      return true;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {}

    private void sendFrame(byte[] frame) {
      frameCount.incrementAndGet();
      ByteBuffer output = socket.tryBeginWrite(frame.length);
      if (output == null) {
        channel.writeAndFlush(Unpooled.wrappedBuffer(frame));
      } else {
        directWriteCount.incrementAndGet();
        socket.finishWrite(output.put(frame));
      }
    }
  }
}
