package io.raftgraph.graph.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyCodecTest {
  private static final List<String> ALPHABETS = List.of("01af", "-0AZ_az", "\0 0@a\177", "\0a~é");

  @ParameterizedTest
  @CsvSource({
    "'', 1",
    "0123456789abcdef, 9",
    "0123456789ABCDEF, 13",
    "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz, 49",
    "anna@example.com, 15",
    "абвгдежз, 17",
    "123e4567-e89b-42d3-a456-426614174000, 17",
    "123E4567-E89B-42D3-A456-426614174000, 17",
    "123E4567-e89b-42d3-a456-426614174000, 28",
    "urn:uuid:123e4567-e89b-42d3-a456-426614174000, 26",
    "pi_0aB1cD2eF3gH4iJ5kL6mN7oP, 22"
  })
  void storedSizeFollowsTheAlphabet(String key, int expectedBytes) {
    assertThat(encodeKey(Slice.of(key))).hasSize(expectedBytes);
  }

  @Test
  void everyByteAtEveryIndexIsDecodedUnchanged() {
    for (byte filler : new byte[] {'f', 'Z', '@'}) {
      for (int index = 0; index < 17; index++) {
        for (int value = 0; value < 256; value++) {
          byte[] key = new byte[17];
          Arrays.fill(key, filler);
          key[index] = (byte) value;
          assertThat(decodeKey(encodeKey(Slice.of(key)))).isEqualTo(key);
        }
      }
    }
  }

  @Test
  void storedFormIsIndependentOfTheBytesAfterTheKey() {
    Random random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      byte[] key = createKey(random, 140).getBytes(UTF_8);
      byte[] padded = new byte[key.length + random.nextInt(10)];
      random.nextBytes(padded);
      System.arraycopy(key, 0, padded, 0, key.length);

      byte[] stored = encodeKey(new Slice().wrap(padded, 0, key.length));

      assertThat(stored).isEqualTo(encodeKey(Slice.of(key))).hasSize(KeyCodec.skipKey(stored, 0));
      assertThat(decodeKey(stored)).isEqualTo(key);
    }
  }

  @Test
  void storedKeysCompareLikeTheirBytes() {
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      String prefix = createKey(random, 70);
      Slice left = Slice.of(prefix + createKey(random, 3));
      Slice right = Slice.of(prefix + createKey(random, 3));

      assertThat(Integer.signum(KeyCodec.compareKeys(encodeKey(left), 0, encodeKey(right), 0)))
          .isEqualTo(Integer.signum(left.compareTo(right)));
    }
  }

  @Test
  void everyByteAtEveryIndexOfAUuidIsDecodedUnchangedAndKeepsItsOrder() {
    Random random = new Random(1);
    for (int prefixLength = 0; prefixLength <= 17; prefixLength++) {
      String text = "p".repeat(prefixLength) + new UUID(random.nextLong(), random.nextLong());
      for (String original : List.of(text, text.toUpperCase(Locale.ROOT))) {
        byte[] storedOriginal = encodeKey(Slice.of(original));
        for (int change = 0; change < 256 * original.length(); change++) {
          byte[] key = original.getBytes(UTF_8);
          key[change / 256] = (byte) change;
          byte[] stored = encodeKey(Slice.of(key));

          assertThat(decodeKey(stored)).isEqualTo(key);
          assertThat(stored).hasSize(KeyCodec.skipKey(stored, 0));
          assertThat(Integer.signum(KeyCodec.compareKeys(stored, 0, storedOriginal, 0)))
              .isEqualTo(Integer.signum(Slice.of(key).compareTo(Slice.of(original))));
        }
      }
    }
  }

  private static String createKey(Random random, int maxLength) {
    String alphabet = ALPHABETS.get(random.nextInt(ALPHABETS.size()));
    StringBuilder key = new StringBuilder();
    random
        .ints(random.nextInt(maxLength + 1), 0, alphabet.length())
        .forEach(index -> key.append(alphabet.charAt(index)));
    return key.toString();
  }

  private static byte[] encodeKey(Slice key) {
    WireWriter output = new WireWriter(0);
    KeyCodec.encodeKey(key, output);
    return output.toByteArray();
  }

  private static byte[] decodeKey(byte[] stored) {
    byte[] target = new byte[KeyCodec.getLength(stored, 0) + ShortRanges.MAX_BYTES];
    byte[] padded = Arrays.copyOf(stored, stored.length + ShortRanges.MAX_BYTES);
    return Arrays.copyOf(target, KeyCodec.decodeKey(padded, 0, target, 0));
  }
}
