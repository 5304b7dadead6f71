package io.raftgraph.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.List;

/**
 * Derives keys and payment properties from ids. A key is a 64-bit value written as 16 hexadecimal
 * digits, so keys sort as their unsigned values do.
 */
public final class Keys {
  public static final int LENGTH = 16;
  public static final List<String> CURRENCIES = List.of("USD", "EUR", "GBP", "JPY");
  public static final List<String> CHANNELS = List.of("web", "pos", "mobile", "atm");

  private static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int MAX_AMOUNT = 100_000;
  private static final byte[] DIGITS = "0123456789abcdef".getBytes(UTF_8);

  private final SeededHash vertexKeys;
  private final SeededHash edgeKeys;

  Keys(long seed) {
    vertexKeys = new SeededHash(seed, "vertex key");
    edgeKeys = new SeededHash(seed, "edge key");
  }

  public long getVertexKey(VertexLabel label, int index) {
    return vertexKeys.getLong(((long) label.ordinal() << 32) + index);
  }

  public long getEdgeKey(int edgeId) {
    return edgeKeys.getLong(edgeId);
  }

  /** Inverts {@link #getEdgeKey}. The result is arbitrary for any other {@code edgeKey}. */
  public int getEdgeId(long edgeKey) {
    return (int) edgeKeys.getIndex(edgeKey);
  }

  public static int getAmount(long edgeKey) {
    return 1 + (int) (((edgeKey & 0xffffffffL) * MAX_AMOUNT) >>> 32);
  }

  public static String getCurrency(long edgeKey) {
    return CURRENCIES.get((int) (edgeKey >>> 32) & 3);
  }

  public static String getChannel(long edgeKey) {
    return CHANNELS.get((int) (edgeKey >>> 34) & 3);
  }

  public static String formatKey(long key) {
    return HexFormat.of().toHexDigits(key);
  }

  /** Writes the digits of {@code key} at {@code offset} of {@code target}. */
  public static void writeKey(long key, byte[] target, int offset) {
    for (int i = 0; i < LENGTH; i++) {
      target[offset + i] = DIGITS[(int) (key >>> (60 - 4 * i)) & 15];
    }
  }

  /** Parses the digits at {@code offset} of {@code source}. */
  public static long parseKey(byte[] source, int offset) {
    return (parseEightDigits(source, offset) << 32) | parseEightDigits(source, offset + Long.BYTES);
  }

  private static long parseEightDigits(byte[] source, int offset) {
    long digits = (long) BIG_ENDIAN_LONG.get(source, offset);
    // Converts all bytes at once: a letter has bit 6 set, and its low four bits are 9 too small.
    long value = (digits & 0x0f0f0f0f0f0f0f0fL) + 9 * ((digits >>> 6) & 0x0101010101010101L);
    value = (value | (value >>> 4)) & 0x00ff00ff00ff00ffL;
    value = (value | (value >>> 8)) & 0x0000ffff0000ffffL;
    return (value | (value >>> 16)) & 0xffffffffL;
  }
}
