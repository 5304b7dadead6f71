package io.raftgraph.server.cypher.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decodes the edges of one {@link TraverseResponse} without generated messages. Consecutive edges
 * mostly repeat one end and all labels, and share those strings.
 */
final class EdgeDecoder {
  /** The heap size of an edge without its strings and properties. */
  private static final int EDGE_BYTES = 160;

  /**
   * A decoded response.
   *
   * @param nextPageToken empty if there is no further page
   */
  record Edges(List<Edge> edges, long estimatedBytes, String nextPageToken, boolean listChanged) {}

  /** The last value of one string field. */
  private final class RepeatedText {
    private int offset;
    private int length;
    private String text = "";

    String read() {
      int newLength = input.readVarint32();
      int newOffset = input.skip(newLength);
      byte[] bytes = input.array();
      if (!Arrays.equals(bytes, offset, offset + length, bytes, newOffset, newOffset + newLength)) {
        offset = newOffset;
        length = newLength;
        text = new String(bytes, offset, length, UTF_8);
      }
      return text;
    }
  }

  /** The last value of one vertex field. */
  private final class RepeatedVertex {
    private final RepeatedText label = new RepeatedText();
    private final RepeatedText key = new RepeatedText();
    private VertexId id = new VertexId("", "");

    /** A stored id has both fields, in this order. */
    @SuppressWarnings("ReferenceEquality")
    void read() {
      input.readVarint32();
      input.readByte();
      String newLabel = label.read();
      input.readByte();
      String newKey = key.read();
      if (newLabel != id.label() || newKey != id.key()) {
        id = new VertexId(newLabel, newKey);
      }
    }
  }

  private final WireReader input;
  private final PropertySelection selection;
  private final RepeatedVertex source = new RepeatedVertex();
  private final RepeatedVertex target = new RepeatedVertex();
  private final RepeatedText label = new RepeatedText();

  /** By position in the edge. */
  private final RepeatedText[] propertyNames = {
    new RepeatedText(), new RepeatedText(), new RepeatedText(), new RepeatedText()
  };

  private long propertyCount;

  private EdgeDecoder(byte[] response, PropertySelection selection) {
    this.input = new WireReader(response);
    this.selection = selection;
  }

  /** Decodes {@code response}, and charges its examined edges to {@code budget}. */
  static Edges decodeResponse(byte[] response, PropertySelection selection, Budget budget) {
    EdgeDecoder decoder = new EdgeDecoder(response, selection);
    WireReader input = decoder.input;
    List<Edge> edges = new ArrayList<>();
    long examinedCount = 0;
    String nextPageToken = "";
    boolean listChanged = false;
    while (input.hasRemaining()) {
      int tag = input.readVarint32();
      switch (WireFormat.getTagFieldNumber(tag)) {
        case TraverseResponse.EDGES_FIELD_NUMBER -> {
          budget.countSteps(1);
          edges.add(decoder.readEdge());
          budget.checkAllocation((double) decoder.estimateBytes(edges.size()));
        }
        case TraverseResponse.EDGES_EXAMINED_FIELD_NUMBER -> examinedCount = input.readVarint();
        case TraverseResponse.NEXT_PAGE_TOKEN_FIELD_NUMBER -> nextPageToken = input.readString();
        case TraverseResponse.LIST_CHANGED_FIELD_NUMBER -> listChanged = input.readBoolean();
        default -> input.skipField(tag);
      }
    }
    budget.countEdges(examinedCount);
    return new Edges(edges, decoder.estimateBytes(edges.size()), nextPageToken, listChanged);
  }

  private long estimateBytes(int edgeCount) {
    return input.array().length + EDGE_BYTES * (edgeCount + propertyCount / 2);
  }

  private Edge readEdge() {
    int end = input.readVarint32() + input.position();
    String edgeLabel = "";
    String key = "";
    long timestampMs = 0;
    long version = 0;
    Map<String, Object> properties = Map.of();
    while (input.position() < end) {
      int tag = input.readVarint32();
      switch (WireFormat.getTagFieldNumber(tag)) {
        case io.raftgraph.protocol.v1.Edge.SOURCE_FIELD_NUMBER -> source.read();
        case io.raftgraph.protocol.v1.Edge.LABEL_FIELD_NUMBER -> edgeLabel = label.read();
        case io.raftgraph.protocol.v1.Edge.TARGET_FIELD_NUMBER -> target.read();
        case io.raftgraph.protocol.v1.Edge.KEY_FIELD_NUMBER -> key = input.readString();
        case io.raftgraph.protocol.v1.Edge.TIMESTAMP_MS_FIELD_NUMBER ->
            timestampMs = input.readVarint();
        case io.raftgraph.protocol.v1.Edge.VERSION_FIELD_NUMBER -> version = input.readVarint();
        case io.raftgraph.protocol.v1.Edge.PROPERTIES_FIELD_NUMBER -> {
          if (!selection.isEmpty()) {
            properties = properties.isEmpty() ? new HashMap<>() : properties;
            readProperty(properties);
          } else {
            input.skipField(tag);
          }
        }
        default -> input.skipField(tag);
      }
    }
    return new Edge(
        new EdgeId(source.id, edgeLabel, target.id, key), timestampMs, properties, version);
  }

  /** A stored property has its name first. Integers and strings bypass the generated parser. */
  private void readProperty(Map<String, Object> properties) {
    int start = input.position();
    int end = input.readVarint32() + input.position();
    input.readByte();
    String name = propertyNames[properties.size() % propertyNames.length].read();
    int kind = WireFormat.getTagFieldNumber(input.readVarint32());
    if (!selection.contains(name)) {
      input.skip(end - input.position());
      return;
    }
    propertyCount++;
    switch (kind) {
      case Property.INTEGER_VALUE_FIELD_NUMBER ->
          properties.put(name, CodedInputStream.decodeZigZag64(input.readVarint()));
      case Property.STRING_VALUE_FIELD_NUMBER -> properties.put(name, input.readString());
      default -> {
        Property property =
            new WireReader(input.array(), start, end - start).readMessage(Property.parser());
        properties.put(name, Messages.fromProperty(property));
        propertyCount += property.getListValue().getValuesCount() / 3;
        input.skip(end - input.position());
      }
    }
  }
}
