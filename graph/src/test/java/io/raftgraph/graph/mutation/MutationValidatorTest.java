package io.raftgraph.graph.mutation;

import static io.raftgraph.graph.state.TestMutations.parseMutation;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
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

  private static void assertRefused(Mutation mutation, ErrorCode code, String expectedMessage) {
    assertThatThrownBy(() -> encodeMutation(mutation))
        .isInstanceOf(RaftGraphException.class)
        .hasMessageStartingWith(code + ": mutations[7]: ")
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("secret");
  }

  private static byte[] encodeMutation(Mutation mutation) {
    WireWriter output = new WireWriter();
    new MutationValidator().validate(mutation, 7).encode(output);
    return output.toByteArray();
  }

  private static VertexId createId(String key) {
    return VertexId.newBuilder().setLabel("account").setKey(key).build();
  }

  private static Mutation createPut(VertexId vertex) {
    return Mutation.newBuilder().setPutVertex(PutVertex.newBuilder().setVertex(vertex)).build();
  }
}
