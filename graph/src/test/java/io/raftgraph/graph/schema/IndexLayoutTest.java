package io.raftgraph.graph.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.PropertyType;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class IndexLayoutTest {
  private static final String TYPES =
      """
      edges {key: 'e' value {
        properties {key: 'b' value: 'string'} properties {key: 'a' value: 'integer'}}}
      """;

  @Test
  void layoutDependsOnlyOnWhatIsStored() throws TextFormat.ParseException {
    IndexLayout layout = compile("", "directions: ['out', 'in'] properties: ['b', 'a']");
    IndexLayout reordered =
        compile("strict: true", "directions: ['in', 'out', 'in'] properties: ['a', 'b', 'a']");
    IndexLayout smaller = compile("", "directions: 'in' properties: ['a', 'b']");

    assertThat(reordered).isEqualTo(layout).isNotEqualTo(smaller);
    assertThat(reordered.getFingerprint())
        .isEqualTo(layout.getFingerprint())
        .isNotEqualTo(smaller.getFingerprint());
    assertThat(new IndexLayout(layout.getSchema())).isEqualTo(layout);
    IndexedLabel label = smaller.findEdgeLabel(Slice.of("e"));
    assertThat(label.hasDirection(EdgeDirection.OUT)).isFalse();
    assertThat(label.getPropertyType(label.findProperty(Slice.of("b"))))
        .isEqualTo(PropertyType.STRING);
  }

  @Test
  void emptyDeclarationEqualsNone() throws TextFormat.ParseException {
    assertThat(new CompiledSchema(TextFormat.parse("traversal_index {}", Schema.class)))
        .isEqualTo(CompiledSchema.EMPTY);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "|properties: 'a'|edge label 'e' of traversal_index has no directions",
        "|directions: 'out' newest: 0|has newest: 0; expected 1 to 1000",
        "|directions: 'out' newest: 1001|has newest: 1001; expected 1 to 1000",
        "|directions: 'in' newest: 5|has newest, which limits outgoing edges",
        "|directions: 'both'|has the unknown direction 'both'",
        "|directions: 'in' properties: 'c'|property 'c' of edge label 'e' is in traversal_index",
        "strict: true|directions: 'in'}} vertices {key: 'v' value {|vertex label 'v' of"
      })
  void invalidDeclarationIsRefused(String prefix, String edge, String expectedMessage) {
    assertThatThrownBy(() -> compile(prefix == null ? "" : prefix, edge))
        .isInstanceOf(RaftGraphException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static IndexLayout compile(String prefix, String edge) throws TextFormat.ParseException {
    String text =
        "%s %s traversal_index {edges {key: 'e' value {%s}}}".formatted(prefix, TYPES, edge);
    return new CompiledSchema(TextFormat.parse(text, Schema.class)).getIndexLayout();
  }
}
