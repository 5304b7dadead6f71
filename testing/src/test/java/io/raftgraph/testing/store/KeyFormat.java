package io.raftgraph.testing.store;

import io.raftgraph.protocol.v1.VertexId;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntSupplier;

/** Replaces the workload's hexadecimal keys by equally distinct keys of another form. */
enum KeyFormat {
  HEXADECIMAL,
  /** 16 letters and digits. */
  ALPHANUMERIC,
  /** 16 printable ASCII characters. */
  PRINTABLE,
  /** 8 characters of 2 bytes. */
  CYRILLIC,
  /** 36 characters. */
  UUID_TEXT,
  /** "pay_" and a UUID. */
  PREFIXED_UUID,
  /** UUIDs for vertices; "pi_" and 24 letters and digits for edges. */
  PRODUCTION;

  private static final String LETTERS_AND_DIGITS =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

  String convertKey(String key) {
    if (key.isEmpty()) {
      return key;
    }
    SplittableRandom random = new SplittableRandom(HexFormat.fromHexDigitsToLong(key));
    return switch (this) {
      case HEXADECIMAL -> key;
      case ALPHANUMERIC -> createAlphanumeric(16, random);
      case PRINTABLE -> createString(16, () -> random.nextInt('!', '~' + 1));
      case CYRILLIC -> createString(8, () -> random.nextInt(0x400, 0x480));
      case UUID_TEXT -> new UUID(random.nextLong(), random.nextLong()).toString();
      case PREFIXED_UUID -> "pay_" + UUID_TEXT.convertKey(key);
      case PRODUCTION -> "pi_" + createAlphanumeric(24, random);
    };
  }

  byte[] encodeVertex(VertexId vertex) {
    KeyFormat format = this == PRODUCTION ? UUID_TEXT : this;
    return vertex.toBuilder().setKey(format.convertKey(vertex.getKey())).build().toByteArray();
  }

  private static String createAlphanumeric(int length, SplittableRandom random) {
    return createString(
        length, () -> LETTERS_AND_DIGITS.charAt(random.nextInt(LETTERS_AND_DIGITS.length())));
  }

  private static String createString(int length, IntSupplier characters) {
    char[] text = new char[length];
    for (int index = 0; index < length; index++) {
      text[index] = (char) characters.getAsInt();
    }
    return new String(text);
  }
}
