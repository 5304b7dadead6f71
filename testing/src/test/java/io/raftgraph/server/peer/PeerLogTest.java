package io.raftgraph.server.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class PeerLogTest {
  @Test
  void inputThatIsNotTlsIsNotLogged() throws NoSuchAlgorithmException {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(false);
    EmbeddedChannel channel = new EmbeddedChannel(new SslHandler(engine));
    FrameCodec.install(channel, (_, _) -> {});
    byte[] request = "POST /v1/write HTTP/1.1".getBytes(US_ASCII);
    ListAppender<ILoggingEvent> events = new ListAppender<>();
    Logger logger = (Logger) LoggerFactory.getLogger(FrameCodec.class);
    events.start();
    logger.addAppender(events);

    channel.writeInbound(Unpooled.wrappedBuffer(request));

    logger.detachAppender(events);
    assertThat(events.list)
        .isNotEmpty()
        .map(ILoggingEvent::getFormattedMessage)
        .noneMatch(message -> message.contains(HexFormat.of().formatHex(request)));
  }
}
