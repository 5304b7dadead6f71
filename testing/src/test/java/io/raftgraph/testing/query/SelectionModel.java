package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.parseJson;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Message;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.SortKey;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.server.json.ProtoJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Applies {@code result_filter} and {@code order_by} to the JSON of a result's elements. */
final class SelectionModel {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private SelectionModel() {}

  static List<Message> getElements(TraverseResponse response) {
    return Stream.of(
            response.getVerticesList(),
            response.getEdgesList(),
            response.getPathsList(),
            response.getGroupsList())
        .<Message>flatMap(List::stream)
        .toList();
  }

  /** The filter of {@code request} must test one field, and a sort key must have one type. */
  static List<Message> filterAndSort(TraverseRequest request, List<Message> elements) {
    Comparator<Message> order = (_, _) -> 0;
    for (SortKey key : request.getOrderByList()) {
      Comparator<Property> valueOrder =
          Comparator.comparing(GraphModel::toNumber)
              .thenComparing(Property::getStringValue)
              .thenComparing(Property::getBooleanValue);
      Map<Message, Property> values = new HashMap<>();
      elements.forEach(
          element ->
              readValue(element, key.getField()).ifPresent(value -> values.put(element, value)));
      order =
          order.thenComparing(
              values::get,
              Comparator.nullsLast(key.getDescending() ? valueOrder.reversed() : valueOrder));
    }
    Filter filter = request.getResultFilter();
    return elements.stream()
        .filter(
            element ->
                !request.hasResultFilter()
                    || GraphModel.matchesFilter(
                        filter, readValue(element, filter.getProperty()).stream().toList()))
        .sorted(order)
        .toList();
  }

  /** Returns a text that is equal for the elements that {@code order_by} does not order. */
  static String formatSortKeys(TraverseRequest request, Message element) {
    return request.getOrderByList().stream()
        .map(
            key ->
                readValue(element, key.getField())
                    .map(
                        value ->
                            List.of(
                                GraphModel.toNumber(value),
                                value.getStringValue(),
                                value.getBooleanValue())))
        .toList()
        .toString();
  }

  private static Optional<Property> readValue(Message element, String path) {
    try {
      JsonNode node = MAPPER.readTree(ProtoJson.toText(element)).at("/" + path.replace('.', '/'));
      return node.isMissingNode()
          ? Optional.empty()
          : Optional.of(
              parseJson(
                      "{'" + path + "': " + (node.isArray() ? node.size() : node) + "}",
                      PropertyMap.newBuilder())
                  .getProperties(0));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
