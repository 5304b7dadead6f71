package io.raftgraph.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyFormatTest {
  /** The checker sees only the parsed value, so it would miss a change that keeps that value. */
  @Test
  void everyChangedByteOfAUuidMakesItInvalid() {
    for (long key : new Random(1).longs(20).toArray()) {
      byte[] text = KeyFormat.UUID.formatKey(key).getBytes(UTF_8);
      assertThat(KeyFormat.parseKey(text, 0, text.length)).isEqualTo(key);
      for (int index = 0; index < text.length; index++) {
        for (int difference = 1; difference < 256; difference++) {
          byte[] changed = text.clone();
          changed[index] = (byte) (text[index] ^ difference);
          assertThat(KeyFormat.parseKey(changed, 0, changed.length)).isZero();
        }
      }
    }
  }
}
