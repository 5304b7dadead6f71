package io.raftgraph.protocol.compact;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RunDecoderTest {
  /** A template and the result of its run as text, and the run without its distance. */
  record Example(String template, String header, String records, String expected) {
    ByteString createResult() throws TextFormat.ParseException {
      return parseFields(template).concat(parseFields(expected));
    }

    byte[] createEncoding() throws TextFormat.ParseException {
      byte[] field = parseFields(template).toByteArray();
      WireWriter encoding = new WireWriter().writeVarint(createResult().size());
      CompactFormat.writeLiterals(field, 0, field.length, encoding);
      return encoding
          .writeByte(
              CompactFormat.KIND_RUN << CompactFormat.KIND_SHIFT | CompactFormat.REPEATS_MATCH)
          .writeRaw(HexFormat.of().parseHex(header))
          .writeByte(field.length)
          .writeByte(0)
          .writeRaw(HexFormat.of().parseHex(records.replace(" ", "")))
          .toByteArray();
    }
  }

  /** Pins the format, which released clients decode. */
  static List<Example> listExamples() {
    return List.of(
        new Example(
            "vertices {label: 'a' key: 'x' version: 1 properties {"
                + "properties {name: 'n' integer_value: 1} properties {name: 's' string_value: ''}}}",
            "02",
            "01 8091a2b3c4d5e6f7 d804 026869 05",
            "vertices {label: 'a' key: '0123456789abcdef' version: 5 properties {"
                + "properties {name: 'n' integer_value: 300}"
                + "properties {name: 's' string_value: 'hi'}}}"),
        new Example(
            "edges {source {label: 'a' key: 'x'} label: 'e' target {label: 'b' key: 'y'} key: 'k'"
                + " timestamp_ms: 1 properties {name: 'd' double_value: 1} version: 1}",
            "04",
            "02 022e2e 8440b0fc25 c801 0000000000000040 07"
                + " c1 8091a2b3c4d5e6f70011223344556677 012e 03 000000000000e03f 8001",
            "edges {source {label: 'a' key: 'x'} label: 'e' target {label: 'b' key: '..'}"
                + " key: '-0Az_' timestamp_ms: 100 properties {name: 'd' double_value: 2} version: 7}"
                + "edges {source {label: 'a' key: 'x'} label: 'e'"
                + " target {label: 'b' key: '01234567-89ab-cdef-0123-456701234567'} key: '.'"
                + " timestamp_ms: 98 properties {name: 'd' double_value: 0.5} version: 128}"),
        new Example(
            "edges {source {label: 'a' key: 'x'} label: 'e' target {label: 'b' key: 'y'}}",
            "08",
            "01 022e2e",
            "edges {source {label: 'a' key: '..'} label: 'e' target {label: 'b' key: 'y'}}"),
        new Example(
            "shards {shard: 1 applied_index: 5}",
            "0c",
            "02 04d00f 0603",
            "shards {shard: 2 applied_index: 1000} shards {shard: 5 applied_index: 998}"));
  }

  @ParameterizedTest
  @MethodSource("listExamples")
  void recordsReplaceTheValuesOfTheTemplate(Example example) throws Exception {
    CompactDecoder decoder = new CompactDecoder();
    byte[] encoding = example.createEncoding();

    int length = decoder.decode(encoding, 0, encoding.length);

    assertThat(ByteString.copyFrom(decoder.getOutput(), 0, length))
        .isEqualTo(example.createResult());
  }

  @ParameterizedTest
  @MethodSource("listExamples")
  void truncatedRunIsRefused(Example example) throws Exception {
    byte[] encoding = example.createEncoding();
    for (int length = 0; length < encoding.length; length++) {
      int truncatedLength = length;
      assertThatThrownBy(() -> new CompactDecoder().decode(encoding, 0, truncatedLength))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @ParameterizedTest
  @MethodSource("listExamples")
  void damagedRunCausesNoOtherErrorThanARefusal(Example example) throws Exception {
    Random random = new Random(1);
    byte[] original = example.createEncoding();
    int refusalCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] encoding = original.clone();
      for (int count = random.nextInt(3); count >= 0; count--) {
        encoding[random.nextInt(1, encoding.length)] = (byte) random.nextInt();
      }
      try {
        new CompactDecoder().decode(encoding, 0, encoding.length);
      } catch (MalformedDataException refusal) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isPositive();
  }

  private static ByteString parseFields(String text) throws TextFormat.ParseException {
    return TextFormat.parse(text, TraverseResponse.class).toByteString();
  }
}
