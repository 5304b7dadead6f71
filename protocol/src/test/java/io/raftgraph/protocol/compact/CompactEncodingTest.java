package io.raftgraph.protocol.compact;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.MultiReadResponse;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.ReadResult;
import io.raftgraph.protocol.v1.ShardRead;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class CompactEncodingTest {
  private final CompactEncoder encoder = new CompactEncoder();
  private final CompactDecoder decoder = new CompactDecoder();

  @Test
  void responsesDecodeToTheSameBytes() {
    for (int seed = 0; seed < 3000; seed++) {
      Random random = new Random(seed);
      assertRoundTrip(createResponse(random, () -> createKey(random)), random, seed);
    }
  }

  @Test
  void inputThatIsNoProtobufDecodesToTheSameBytes() {
    for (int seed = 0; seed < 6000; seed++) {
      Random random = new Random(seed);
      byte[] input = createResponse(random, () -> createKey(random));
      if (seed % 3 == 0) {
        input = new byte[seed % 30 == 0 ? CompactEncoder.MAX_INPUT_BYTES : random.nextInt(300)];
        int valueCount = 1 << random.nextInt(9);
        for (int i = 0; i < input.length; i++) {
          input[i] = (byte) (random.nextInt(valueCount) * 18);
        }
      }
      for (int count = random.nextInt(40); count > 0 && input.length > 0; count--) {
        input[random.nextInt(input.length)] = (byte) random.nextInt();
      }
      assertRoundTrip(Arrays.copyOf(input, random.nextInt(input.length + 1)), random, seed);
    }
  }

  @Test
  void everyChangedByteOfAnIdentifierIsKept() {
    Random random = new Random(1);
    for (String key : new String[] {createUuid(random), createHexKey(random)}) {
      byte[] original = createResponse(new Random(2), () -> key);
      int start = new String(original, ISO_8859_1).indexOf(key);
      for (int index = 0; index < key.length(); index++) {
        for (int value = 0; value < 256; value++) {
          byte[] input = original.clone();
          input[start + index] = (byte) value;
          assertRoundTrip(input, random, index * 256 + value);
        }
      }
    }
  }

  @Test
  void responsesWithUuidsTakeLessThanHalf() {
    Random random = new Random(3);
    long plainBytes = 0;
    long compactBytes = 0;
    for (int i = 0; i < 100; i++) {
      byte[] input = createResponse(random, () -> createUuid(random));
      plainBytes += input.length;
      compactBytes += encoder.encode(input, 0, input.length).getEncodingSize();
    }
    assertThat(compactBytes).isLessThan(plainBytes / 2);
  }

  @Test
  void truncatedEncodingIsRefused() {
    Random random = new Random(4);
    byte[] input = createResponse(random, () -> createUuid(random));
    WireWriter encoding = new WireWriter();
    encoder.encode(input, 0, input.length).writeEncoding(encoding);
    for (int length = 0; length < encoding.size(); length++) {
      int truncatedLength = length;
      assertThatThrownBy(() -> decoder.decode(encoding.array(), 0, truncatedLength))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  /** Pins the format, which released clients decode. */
  @Test
  void decodesVersionOne() {
    byte[] encoding =
        HexFormat.of()
            .parseHex(
                "3c"
                    + "42"
                    + "613d"
                    + "020200"
                    + "8091a2b3c4d5e6f7"
                    + "0011223344556677"
                    + "a0"
                    + "8091a2b3c4d5e6f7"
                    + "02"
                    + "7879"
                    + "000000");
    int length = decoder.decode(encoding, 0, encoding.length);
    assertThat(new String(decoder.getOutput(), 0, length, UTF_8))
        .isEqualTo("a=a=01234567-89ab-cdef-0123-456701234567" + "67" + "0123456789abcdef" + "xy");
  }

  private void assertRoundTrip(byte[] input, Random random, int seed) {
    int offset = random.nextInt(3) * random.nextInt(50);
    byte[] padded = new byte[offset + input.length + random.nextInt(2) * random.nextInt(50)];
    random.nextBytes(padded);
    System.arraycopy(input, 0, padded, offset, input.length);
    // A new encoder has the smallest buffer.
    CompactEncoder selected = seed % 2 == 0 ? encoder : new CompactEncoder();
    WireWriter output = new WireWriter();
    selected.encode(padded, offset, input.length).writeEncoding(output);
    int encodedLength = output.size();
    byte[] encoding = new byte[offset + encodedLength];
    System.arraycopy(output.array(), 0, encoding, offset, encodedLength);
    int length = decoder.decode(encoding, offset, encodedLength);
    assertThat(Arrays.mismatch(decoder.getOutput(), 0, length, input, 0, input.length))
        .as("first difference with seed %d", seed)
        .isEqualTo(-1);
  }

  private static byte[] createResponse(Random random, Supplier<String> keys) {
    VertexId source = VertexId.newBuilder().setLabel("card").setKey(keys.get()).build();
    TraverseResponse.Builder edges = TraverseResponse.newBuilder();
    for (int count = 1 + random.nextInt(30); count > 0; count--) {
      edges.addEdges(
          Edge.newBuilder()
              .setSource(source)
              .setLabel("paid")
              .setTarget(VertexId.newBuilder().setLabel("merchant").setKey(keys.get()))
              .setKey(keys.get())
              .setTimestampMs(1_800_000_000_000L + random.nextInt(1 << 30))
              .addProperties(createProperty("amount", random.nextInt(100_000)))
              .setVersion(random.nextInt(1 << 20)));
    }
    TraverseResponse.Builder vertices = TraverseResponse.newBuilder();
    boolean hasProperties = random.nextBoolean();
    for (int count = random.nextInt(60); count > 0; count--) {
      Vertex.Builder vertex = Vertex.newBuilder().setLabel("account").setKey(keys.get());
      if (hasProperties) {
        vertex
            .setProperties(
                PropertyMap.newBuilder().addProperties(createProperty("risk", random.nextInt(10))))
            .setVersion(random.nextInt(1 << 20));
      }
      vertices.addVertices(vertex);
    }
    for (int count = random.nextInt(10); count > 0; count--) {
      vertices.addShards(ShardRead.newBuilder().setShard(count).setAppliedIndex(random.nextInt()));
    }
    return MultiReadResponse.newBuilder()
        .addResults(ReadResult.newBuilder().setTraverse(edges))
        .addResults(ReadResult.newBuilder().setTraverse(vertices))
        .build()
        .toByteArray();
  }

  private static Property createProperty(String name, long value) {
    return Property.newBuilder().setName(name).setIntegerValue(value).build();
  }

  private static String createKey(Random random) {
    return switch (random.nextInt(10)) {
      case 0 -> createUuid(random).toUpperCase(Locale.ROOT);
      case 1 -> createUuid(random).replace('-', 'a');
      case 2 -> "00000000-0000-0000-0000-00000000000" + random.nextInt(3);
      case 3 -> "\n\u00e4".repeat(random.nextInt(120));
      case 4 -> createHexKey(random).substring(random.nextInt(17));
      case 5, 6 -> createHexKey(random);
      default -> createUuid(random);
    };
  }

  private static String createUuid(Random random) {
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  private static String createHexKey(Random random) {
    return HexFormat.of().toHexDigits(random.nextLong());
  }
}
