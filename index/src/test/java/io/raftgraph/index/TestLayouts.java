package io.raftgraph.index;

import com.google.protobuf.TextFormat;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.protocol.v1.Schema;

final class TestLayouts {
  private static final String TYPES =
      """
      properties {key: 'count' value: 'integer'} properties {key: 'fee' value: 'double'}
      properties {key: 'memo' value: 'string'} properties {key: 'seen' value: 'boolean'}
      properties {key: 'tags' value: 'list<string>'}
      """;

  /** Lacks the vertex label {@code other} and the edge label {@code ignored}. */
  static final IndexLayout MIXED =
      parseLayout(
          """
          vertices {key: 'account' value {%1$s}}
          edges {key: 'typed' value {%1$s}}
          edges {key: 'whole' value {%1$s}}
          traversal_index {
            vertices {key: 'account' value {names: ['count', 'fee', 'memo', 'tags']}}
            vertices {key: 'card' value {}}
            edges {key: 'bare' value {directions: ['out', 'in']}}
            edges {key: 'typed' value {
              directions: 'out' properties: ['count', 'fee', 'memo', 'seen', 'tags']}}
            edges {key: 'whole' value {
              directions: ['out', 'in'] properties: ['count', 'memo', 'seen'] whole_edges: true}}
          }
          """
              .formatted(TYPES));

  private TestLayouts() {}

  static IndexLayout parseLayout(String text) {
    try {
      return new IndexLayout(TextFormat.parse(text, Schema.class));
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
