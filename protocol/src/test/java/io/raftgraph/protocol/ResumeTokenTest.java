package io.raftgraph.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ResumeTokenTest {
  private static final ResumeToken TOKEN = new ResumeToken(-77, 63, 812, 3, 4409);

  @Test
  void roundTripsAsUrlSafeText() {
    ResumeToken inSnapshot = TOKEN.withSnapshotCursor(ByteString.copyFromUtf8("row"));
    for (ResumeToken token :
        List.of(TOKEN, inSnapshot, inSnapshot.withRun(300), TOKEN.withRun(1).withCatchUpPin(5))) {
      assertThat(token.encode()).matches("[A-Za-z0-9_-]+");
      assertThat(ResumeToken.decode(token.encode())).isEqualTo(token);
    }
  }

  @Test
  void runKeepsTheLayoutThatClientsOfEarlierReleasesDecode() {
    ResumeToken inRun = TOKEN.withRun(300);
    for (ResumeToken token :
        List.of(
            inRun,
            inRun.withCatchUpPin(5),
            inRun.withSnapshotCursor(ByteString.copyFromUtf8("row")))) {
      WireWriter output = new WireWriter();
      token.writeTo(output);
      WireReader input = new WireReader(output.toByteArray());
      input.readLong();
      assertThat(LongStream.generate(input::readVarint).limit(5))
          .containsExactly(63L, 812L, 3L, 4409L, 1L);
      input.readBytes();
      assertThat(input.hasRemaining()).isFalse();
      assertThat(ResumeToken.decode(token.encode())).isEqualTo(token);
    }
  }

  @Test
  void reportsEveryPrefixAsTruncated() {
    String encoded = TOKEN.encode();
    for (int length = 0; length < encoded.length(); length++) {
      String prefix = encoded.substring(0, length);
      assertThatThrownBy(() -> ResumeToken.decode(prefix))
          .hasMessageContainingAll("TOKEN_INVALID", "truncated");
    }
  }

  @Test
  void refusesEverySingleCharacterChange() {
    String encoded = TOKEN.encode();
    for (int index = 0; index < encoded.length(); index++) {
      for (char replacement = '!'; replacement <= '~'; replacement++) {
        String forged = encoded.substring(0, index) + replacement + encoded.substring(index + 1);
        if (!forged.equals(encoded)) {
          assertThatThrownBy(() -> ResumeToken.decode(forged))
              .hasMessageStartingWith("TOKEN_INVALID");
        }
      }
    }
  }

  @Test
  void neverAdvancesBackwards() {
    assertThat(TOKEN.advanceTo(1)).isEqualTo(TOKEN);
    assertThat(TOKEN.withRun(2).advanceTo(5000).run()).isEqualTo(2);
    assertThat(TOKEN.advanceTo(5000).sequence()).isEqualTo(5000);
  }

  @Test
  void catchUpPinSurvivesAdvancingAndEncoding() {
    ResumeToken decoded = ResumeToken.decode(TOKEN.withCatchUpPin(-5).advanceTo(5000).encode());

    assertThat(decoded.catchUpPinId()).isEqualTo(-5);
    assertThat(decoded.isInSnapshot()).isFalse();
    assertThat(decoded.withCatchUpPin(0)).isEqualTo(TOKEN.advanceTo(5000));
  }
}
