package io.raftgraph.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerHelloTest {
  private static PeerHello createHello(FeatureRange range, int level) {
    return new PeerHello(
        PeerHello.Purpose.LIVE, "payments", 7, 1, 2, 0, "127.0.0.1:7402", range, level);
  }

  @Test
  void releaseWithoutFeatureLevelsIsRefused() {
    byte[] frame = createHello(FeatureRange.SUPPORTED, 1).encode();
    // The version follows the 32-bit magic number.
    frame[Integer.BYTES] = 7;

    assertThatThrownBy(() -> PeerHello.decode(new WireReader(frame)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("peer protocol version is 7");
  }

  @Test
  void fieldsOfALaterReleaseAreIgnored() {
    PeerHello hello = createHello(new FeatureRange(2, 4), 3);
    byte[] frame = new WireWriter().writeRaw(hello.encode()).writeString("later").toByteArray();

    assertThat(PeerHello.decode(new WireReader(frame))).isEqualTo(hello);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, 1, 1, 2, 1, true",
    "1, 1, 1, 1, 2, 2, false",
    "1, 2, 1, 1, 2, 2, true",
    "1, 2, 1, 2, 3, 2, true",
    "1, 2, 2, 2, 3, 3, false"
  })
  void bothReleasesMustSupportTheHigherLevel(
      int min, int max, int level, int otherMin, int otherMax, int otherLevel, boolean isAccepted) {
    FeatureRange range = new FeatureRange(min, max);
    FeatureRange otherRange = new FeatureRange(otherMin, otherMax);

    assertThat(createHello(range, level).findLevelConflict(otherRange, otherLevel).isEmpty())
        .isEqualTo(isAccepted);
    assertThat(createHello(otherRange, otherLevel).findLevelConflict(range, level).isEmpty())
        .isEqualTo(isAccepted);
  }
}
