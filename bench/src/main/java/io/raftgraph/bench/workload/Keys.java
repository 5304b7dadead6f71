package io.raftgraph.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.List;

/**
 * Derives keys and payment properties from ids. A key is a 64-bit value written in a {@link
 * KeyFormat}; the static methods use the hexadecimal one.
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

  private final Variant variant;

  Keys(long seed, Variant variant) {
    this.variant = variant;
    vertexKeys = new SeededHash(seed, "vertex key");
    edgeKeys = new SeededHash(seed, "edge key");
  }

  public Variant getVariant() {
    return variant;
  }

  public KeyFormat getVertexFormat() {
    return variant.isProduction() ? KeyFormat.UUID : KeyFormat.HEXADECIMAL;
  }

  public KeyFormat getEdgeFormat(EdgeLabel label) {
    return variant.isProduction() && label.isPayment()
        ? KeyFormat.PAYMENT_ID
        : KeyFormat.HEXADECIMAL;
  }

  public String formatVertexKey(VertexLabel label, int index) {
    return getVertexFormat().formatKey(getVertexKey(label, index));
  }

  public String formatEdgeKey(GeneratedEdge edge) {
    return getEdgeFormat(edge.label()).formatKey(getEdgeKey(edge.id()));
  }

  /** Inverts {@link #getVertexKey}. Returns -1 if no index with {@code label} gives {@code key}. */
  public int findVertexIndex(VertexLabel label, long key) {
    long index = vertexKeys.getIndex(key) - ((long) label.ordinal() << 32);
    return index >= 0 && index <= Integer.MAX_VALUE ? (int) index : -1;
  }

  /** Returns the {@code risk} of a vertex in the data set. */
  public int getInitialRisk(VertexLabel label, int index) {
    return variant.isProduction()
        ? Math.floorMod(getVertexKey(label, index), RiskQuery.RISK_LEVEL_COUNT)
        : 0;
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
    return (parseEightDigits((long) BIG_ENDIAN_LONG.get(source, offset)) << 32)
        | parseEightDigits((long) BIG_ENDIAN_LONG.get(source, offset + Long.BYTES));
  }

  static long parseEightDigits(long digits) {
    // Converts all bytes at once: a letter has bit 6 set, and its low four bits are 9 too small.
    long value = (digits & 0x0f0f0f0f0f0f0f0fL) + 9 * ((digits >>> 6) & 0x0101010101010101L);
    value = (value | (value >>> 4)) & 0x00ff00ff00ff00ffL;
    value = (value | (value >>> 8)) & 0x0000ffff0000ffffL;
    return (value | (value >>> 16)) & 0xffffffffL;
  }
}
