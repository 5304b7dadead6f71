package io.raftgraph.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.testing.upgrade.Samples;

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
  }
}
