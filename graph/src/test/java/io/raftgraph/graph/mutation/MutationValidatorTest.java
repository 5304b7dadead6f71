package io.raftgraph.graph.mutation;

import static io.raftgraph.graph.state.TestMutations.parseMutation;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MutationValidatorTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          `` | needs one of
          put_vertex {} | vertex.label
          put_edge {source <a> target <b>} | label is required
          delete_edge {source <a> label: 'l' target {label: 'l'}} | target.key
          put_vertex {vertex <a> properties {name: 'secret'} properties {name: 'secret'}} | same name
          put_vertex {vertex <a> properties {integer_value: 1}} | property name
          put_vertex {vertex <a> properties {name: 'secret' double_value: nan}} | finite
          put_vertex {vertex <a> properties {name: 'p' list_value {values {list_value {}}}}} | list
          put_vertex {vertex <a> increments {name: 'p' string_value: 'secret'}} | increments
          delete_edges {vertex <secret> from_ms: 2 to_ms: 1} | from_ms
          """)
  void invalidMutationIsRefusedByFieldNameWithoutItsValues(String text, String expectedMessage) {
    assertRefused(parseMutation(text), ErrorCode.INVALID_ARGUMENT, expectedMessage);
  }

  @Test
  void keyLimitCountsUtf8Bytes() {
    String longestKey = "é".repeat(Limits.MAX_KEY_BYTES / 2);

    assertThat(encodeMutation(createPut(createId(longestKey)))).isNotEmpty();
    assertRefused(createPut(createId(longestKey + "x")), ErrorCode.LIMIT_EXCEEDED, "vertex.key");
  }

  @Test
  void unknownFieldOfAVertexIdIsRefused() throws IOException {
    WireWriter id = new WireWriter().writeRaw(createId("a").toByteArray()).writeVarintField(9, 1);

    assertRefused(
        createPut(VertexId.parseFrom(id.toByteArray())),
        ErrorCode.INVALID_ARGUMENT,
        "field number 9");
  }

  @Test
  void propertyOrderDoesNotChangeTheEncoding() {
    String first = " properties {name: 'a' integer_value: 1}";
    String second = " properties {name: 'b' boolean_value: false}";

    assertThat(encodeMutation(parseMutation("put_vertex {vertex <a>" + first + second + "}")))
        .isEqualTo(encodeMutation(parseMutation("put_vertex {vertex <a>" + second + first + "}")));
  }

  /** Concatenation gives repeated and reordered fields; changed bytes give malformed ones. */
  @Test
  void everyAcceptedEncodingMeansWhatTheGeneratedParserReads() throws IOException {
    List<byte[]> parts =
        Stream.of(
                "put_edge {source <a> label: 'paid' target <b> key: 'a key of 17 bytes'}",
                "put_edge {source <c> label: 'é' target <d> timestamp_ms: -1 timestamp_merge: MAX}",
                "put_edge {source {key: 'e'} replace: true expected_version: 0}",
                "put_edge {properties {name: 'z' double_value: -0.0} properties {name: 'y'}}",
                "put_edge {properties {name: 'é' string_value: ''} properties {name: 'b' boolean_value: true}}",
                "put_edge {properties {name: 'l' list_value {values {string_value: 'ü'} values {integer_value: -300}}}}",
                "put_edge {increments {name: 'n' integer_value: 9223372036854775807}}",
                "put_vertex {vertex <a> properties {name: 'a' integer_value: 1}}",
                "delete_edge {source <a> label: 'paid' target <b> erase: true}",
                "delete_edges {vertex <a> labels: 'paid' direction: BOTH to_ms: 5}")
            .map(text -> parseMutation(text).toByteArray())
            .toList();
    Random random = new Random(1);
    MutationValidator reused = new MutationValidator();
    int acceptedCount = 0;
    for (int trial = 0; trial < 50_000; trial++) {
      WireWriter input = new WireWriter();
      random
          .ints(1 + random.nextInt(4), 0, parts.size())
          .forEach(part -> input.writeRaw(parts.get(part)));
      if (random.nextBoolean()) {
        input.array()[random.nextInt(input.size())] = (byte) random.nextInt();
      }
      byte[] canonical;
      try {
        canonical = canonicalize(reused, input.toByteArray());
      } catch (RaftGraphException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        continue;
      }
      acceptedCount++;
      Mutation parsed = Mutation.parseFrom(input.toByteArray());
      assertThat(canonical).isEqualTo(encodeMutation(parsed));
      if (parsed.hasPutEdge()) {
        PutEdge expected = parsed.getPutEdge();
        MutationView view = new MutationView().decode(new WireReader(canonical));
        assertThat(view.vertex.toByteArray()).isEqualTo(expected.getSource().toByteArray());
        assertThat(view.timestampMs).isEqualTo(expected.getTimestampMs());
        assertThat(view.properties.toByteArray())
            .isEqualTo(encodeSorted(expected.getPropertiesList()));
        assertThat(view.increments.toByteArray())
            .isEqualTo(encodeSorted(expected.getIncrementsList()));
      }
    }
    assertThat(acceptedCount).isGreaterThan(5_000);
  }

  private static void assertRefused(Mutation mutation, ErrorCode code, String expectedMessage) {
    assertThatThrownBy(() -> encodeMutation(mutation))
        .isInstanceOf(RaftGraphException.class)
        .hasMessageStartingWith(code + ": mutations[7]: ")
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("secret");
  }

  private static byte[] encodeMutation(Mutation mutation) {
    return canonicalize(new MutationValidator(), mutation.toByteArray());
  }

  private static byte[] canonicalize(MutationValidator validator, byte[] mutation) {
    WireWriter output = new WireWriter();
    validator.validate(Slice.of(mutation), 7).encode(output);
    return output.toByteArray();
  }

  private static byte[] encodeSorted(List<Property> properties) {
    Comparator<Property> order = Comparator.comparing(property -> Slice.of(property.getName()));
    return PropertyMap.newBuilder()
        .addAllProperties(properties.stream().sorted(order).toList())
        .build()
        .toByteArray();
  }

  private static VertexId createId(String key) {
    return VertexId.newBuilder().setLabel("account").setKey(key).build();
  }

  private static Mutation createPut(VertexId vertex) {
    return Mutation.newBuilder().setPutVertex(PutVertex.newBuilder().setVertex(vertex)).build();
  }
}
