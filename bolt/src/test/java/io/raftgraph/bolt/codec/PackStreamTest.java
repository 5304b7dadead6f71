package io.raftgraph.bolt.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.raftgraph.cypher.value.CypherDuration;
import io.raftgraph.cypher.value.Null;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackStreamTest {
  private static final List<Object> VALUES =
      List.of(
          Null.NULL,
          true,
          -0.0,
          Double.NaN,
          "",
          "é€😀\uFFFD",
          List.of(1L, List.of(), Map.of("a", Map.of())),
          LocalDate.parse("1969-12-31"),
          LocalTime.parse("23:59:59.999999999"),
          OffsetTime.parse("01:02:03-08:30"),
          LocalDateTime.parse("1900-01-01T00:00:00.5"),
          ZonedDateTime.parse("2026-10-25T02:30:00+01:00[Europe/Berlin]"),
          ZonedDateTime.parse("2026-10-25T02:30:00+02:00[Europe/Berlin]"),
          ZonedDateTime.parse("1960-01-01T00:00:00.25-03:00"),
          new CypherDuration(-1, 2, -3, 4));

  private static List<Object> decodeFields(byte[] message) {
    return PackStreamReader.readMessage(message, new MemoryReservation((_, _) -> true)).fields();
  }

  @Test
  void valuesSurviveARoundTripAtEverySizeBoundary() {
    List<Object> values = new ArrayList<>(VALUES);
    for (int bit = 0; bit < Long.SIZE; bit++) {
      Collections.addAll(values, 1L << bit, (1L << bit) - 1, -(1L << bit), -(1L << bit) - 1);
    }
    for (int size : new int[] {15, 16, 255, 256, 65535, 65536}) {
      values.add("x".repeat(size));
      values.add(Collections.nCopies(size, 7L));
      values.add(
          IntStream.range(0, size).boxed().collect(Collectors.toMap(i -> "k" + i, _ -> true)));
    }

    assertThat(decodeFields(PackStreamWriter.encodeMessage(1, values))).containsExactly(values);
  }

  @ParameterizedTest
  @CsvSource({
    "-16, f0",
    "-17, c8ef",
    "127, 7f",
    "128, c90080",
    "-32769, caffff7fff",
    "2147483648, cb0000000080000000"
  })
  void integerHasItsShortestEncoding(long value, String expected) {
    assertThat(PackStreamWriter.encodeMessage(1, value))
        .isEqualTo(HexFormat.of().parseHex("b101" + expected));
  }

  @ParameterizedTest
  @CsvSource({
    "b101d67fffffff, ends within a value",
    "b101d2ffffffff, ends within a value",
    "b101c7, Unknown PackStream marker",
    "b101a10101, key must be a string",
    "b1010101, after its last field",
    "b10182c328, not valid UTF-8",
    "b101cc0100, byte array is not supported",
    "b101b35801c0c0, point",
    "b101b144cb7fffffffffffffff, Invalid temporal",
    "01, must be a structure"
  })
  void malformedMessageIsRefused(String hex, String expectedMessage) {
    assertThatThrownBy(() -> decodeFields(HexFormat.of().parseHex(hex)))
        .isInstanceOf(BoltFailure.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void nestingAndDecodedSizeAreLimited() {
    assertThat(decodeFields(HexFormat.of().parseHex("b101" + "91".repeat(64) + "01"))).hasSize(1);
    assertThatThrownBy(() -> decodeFields(HexFormat.of().parseHex("b101" + "91".repeat(65) + "01")))
        .hasMessageContaining("64 levels");
    byte[] emptyLists = PackStreamWriter.encodeMessage(1, Collections.nCopies(2 << 20, List.of()));
    assertThatThrownBy(() -> decodeFields(emptyLists)).hasMessageContaining("bytes of memory");
  }

  @Test
  void corruptedRequestIsDecodedOrRefused() {
    Random random = new Random(1);
    byte[] original =
        PackStreamWriter.encodeMessage(
            0x10,
            "RETURN 1",
            Map.of("p", VALUES),
            Map.of("bookmarks", List.of("b"), "tx_timeout", 5L));
    int refusalCount = 0;
    for (int attempt = 0; attempt < 50_000; attempt++) {
      byte[] message = original.clone();
      message[random.nextInt(message.length)] = (byte) random.nextInt();
      try {
        Request.decode(message, new MemoryReservation((_, _) -> true));
      } catch (BoltFailure _) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(1000, 49_000);
  }

  @Test
  void messagesAreReassembledFromAnySplit() {
    Random random = new Random(2);
    List<String> expected = new ArrayList<>();
    ByteBuf stream = Unpooled.buffer();
    for (int size : new int[] {1, 65535, 65536, 200_001, 200_000, 3}) {
      byte[] message = new byte[size];
      random.nextBytes(message);
      expected.add(size > 200_000 ? "refused" : HexFormat.of().formatHex(message));
      Chunks.writeMessage(message, stream);
      stream.writeShort(0);
    }
    List<String> received = new ArrayList<>();
    Chunks chunks =
        new Chunks(
            (_, _) -> true,
            new Chunks.Listener() {
              @Override
              public int getMaxMessageBytes() {
                return 200_000;
              }

              @Override
              public void onMessage(byte[] message) {
                received.add(HexFormat.of().formatHex(message));
              }

              @Override
              public void onRefusedMessage(BoltFailure failure) {
                received.add("refused");
              }
            });

    while (stream.isReadable()) {
      chunks.readChunks(stream.readSlice(Math.min(stream.readableBytes(), 1 + random.nextInt(3))));
    }

    assertThat(received).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "000001ff000808050002040400000003, 4",
    "00000005000000000000000000000000, 0",
    "00010305000000000000000000000000, 3",
    "00030805000002050000000000000000, 2",
    "00020404000000030000000000000000, -1"
  })
  void handshakeSelectsTheFirstAcceptableProposal(String proposals, int expectedMinorVersion) {
    ByteBuf request = Unpooled.wrappedBuffer(HexFormat.of().parseHex("6060b017" + proposals));

    assertThat(Handshake.selectMinorVersion(request)).isEqualTo(expectedMinorVersion);
  }
}
