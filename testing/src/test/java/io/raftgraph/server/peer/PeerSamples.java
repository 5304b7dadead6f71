package io.raftgraph.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.server.config.ServerConfig;
import io.raftgraph.testing.upgrade.Samples;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;

/** See {@link Samples}. */
public final class PeerSamples {
  private PeerSamples() {}

  public static void addTo(Samples samples) {
    for (PeerHello.Purpose purpose : PeerHello.Purpose.values()) {
      samples.add(
          "PeerHello " + purpose,
          new PeerHello(
                  purpose,
                  "payments",
                  201,
                  2,
                  3,
                  4,
                  "node-2.invalid:7402",
                  new FeatureRange(5, 7),
                  6)
              .encode());
    }
    EmbeddedChannel channel = new EmbeddedChannel();
    FrameCodec.writeFrame(channel, new byte[] {1, 2, 3});
    ByteBuf frame = channel.readOutbound();
    samples.add("FrameCodec", ByteBufUtil.getBytes(frame));
    frame.release();

    PeerSender sender =
        new PeerSender(
            (payload, length) -> samples.add("PeerSender", Arrays.copyOf(payload, length)),
            _ -> {},
            () -> 0,
            1024,
            0);
    assertThat(sender.addBatch(new byte[] {7, 8, 9}, 3)).isTrue();
    assertThat(sender.tryWrite(0, false)).isTrue();

    Map<String, String> settings =
        Map.of("cluster.name", "payments", "node.id", "3", "node.data_directory", "unused");
    PeerSockets sockets = new PeerSockets(ServerConfig.create(settings, Path.of(""), false), null);
    PeerHello request = sockets.createHello(PeerHello.Purpose.DISCOVERY, 201, 2, 0);
    samples.add(
        "PeerSockets discovery reply",
        sockets.encodeDiscoveryReply(ClusterMap.newBuilder().setClusterId(202).build(), request));
  }
}
