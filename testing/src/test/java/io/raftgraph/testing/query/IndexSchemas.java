package io.raftgraph.testing.query;

import io.raftgraph.protocol.v1.Schema;

/** Schemas with a traversal index for the domain of {@link RandomRequests}. */
final class IndexSchemas {
  private static final String TYPES =
      """
      'vertices': {
        'account': {'properties':
          {'amount': 'integer', 'channel': 'string', 'flag': 'boolean', 'score': 'double'}},
        'ip': {'properties':
          {'amount': 'integer', 'channel': 'string', 'flag': 'boolean', 'score': 'double'}}},
      'edges': {
        'transfer': {'properties': {'amount': 'integer'}},
        'used': {'properties': {'amount': 'integer', 'channel': 'string', 'flag': 'boolean'}}}
      """;

  /**
   * Stores everything; a property of an edge is in a column, a listed entry, or an unlisted one.
   */
  static final Schema COMPLETE =
      parseSchema(
          """
          'vertices': {
            'account': ['amount', 'channel', 'flag', 'score'],
            'ip': ['amount', 'channel', 'flag', 'score']},
          'edges': {
            'transfer': {'directions': ['out', 'in'], 'properties': ['amount'], 'whole_edges': true},
            'used': {'directions': ['out', 'in'], 'properties': ['amount', 'channel', 'flag'],
                     'whole_edges': true},
            'paid': {'directions': ['out', 'in'], 'whole_edges': true}}
          """);

  /** Lacks a direction, some properties of edges and of vertices, and some versions. */
  static final Schema PARTIAL =
      parseSchema(
          """
          'vertices': {'account': ['amount', 'flag', 'score'], 'ip': ['amount']},
          'edges': {
            'transfer': {'directions': ['out', 'in'], 'properties': ['amount']},
            'used': {'directions': ['out', 'in'], 'properties': ['amount', 'channel']},
            'paid': {'directions': ['out'], 'whole_edges': true}}
          """);

  /** Lacks a label of vertices and one of edges. */
  static final Schema WITHOUT_LABELS =
      parseSchema(
          """
          'vertices': {'ip': ['amount', 'channel', 'flag', 'score']},
          'edges': {
            'transfer': {'directions': ['out', 'in'], 'whole_edges': true},
            'used': {'directions': ['out', 'in'], 'whole_edges': true}}
          """);

  /** Has only a few of each vertex's outgoing edges. */
  static final Schema NEWEST =
      parseSchema(
          """
          'vertices': {
            'account': ['amount', 'channel', 'flag', 'score'],
            'ip': ['amount', 'channel', 'flag', 'score']},
          'edges': {
            'transfer': {'directions': ['out', 'in'], 'whole_edges': true, 'newest': 3},
            'used': {'directions': ['out', 'in'], 'properties': ['amount'], 'whole_edges': true,
                     'newest': 5},
            'paid': {'directions': ['out', 'in'], 'whole_edges': true}}
          """);

  private IndexSchemas() {}

  private static Schema parseSchema(String index) {
    String json = "{" + TYPES + ", 'traversal_index': {" + index + "}}";
    return TestRequests.parseJson(json, Schema.newBuilder()).build();
  }
}
