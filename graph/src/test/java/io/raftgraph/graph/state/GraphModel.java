package io.raftgraph.graph.state;

import io.raftgraph.graph.mutation.Rejection;
import io.raftgraph.graph.mutation.Rejection.RejectedException;
import io.raftgraph.protocol.v1.DeleteEdge;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.VertexId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The sequential specification of puts and edge deletes in a graph with one shard. */
final class GraphModel {
  record Element(long version, long timestampMs, SortedMap<String, Property> properties) {}

  /** Keyed by {@link VertexId}, or by the list of an edge's source, label, target and key. */
  Map<Object, Element> elements = new HashMap<>();

  private long lastSequence;

  List<String> write(List<Mutation> mutations, long timeMs) {
    Map<Object, Element> elementsBefore = new HashMap<>(elements);
    long sequenceBefore = lastSequence;
    List<String> results = new ArrayList<>();
    try {
      for (Mutation mutation : mutations) {
        results.add(
            switch (mutation.getKindCase()) {
              case PUT_VERTEX -> putVertex(mutation.getPutVertex());
              case PUT_EDGE -> putEdge(mutation.getPutEdge(), timeMs);
              default -> deleteEdge(mutation.getDeleteEdge());
            });
      }
      return results;
    } catch (RejectedException e) {
      elements = elementsBefore;
      lastSequence = sequenceBefore;
      return List.of(e.getRejection() + " " + results.size());
    }
  }

  private String putVertex(PutVertex put) {
    Element old =
        findElement(
            put.getVertex(),
            put.hasExpectedVersion(),
            put.getExpectedVersion(),
            put.getIfExists(),
            put.getIfMatch());
    var properties =
        mergeProperties(
            put.getReplace() ? null : old, put.getPropertiesList(), put.getIncrementsList());
    return putElement(put.getVertex(), 0, properties);
  }

  private String putEdge(PutEdge put, long timeMs) {
    Object id = List.of(put.getSource(), put.getLabel(), put.getTarget(), put.getKey());
    Element old =
        findElement(
            id,
            put.hasExpectedVersion(),
            put.getExpectedVersion(),
            put.getIfExists(),
            put.getIfMatch());
    var properties =
        mergeProperties(
            put.getReplace() ? null : old, put.getPropertiesList(), put.getIncrementsList());
    long timestampMs = old == null ? timeMs : old.timestampMs;
    if (put.hasTimestampMs()
        && (old == null || put.getTimestampMerge() != PutEdge.TimestampMerge.KEEP)) {
      boolean isMax = old != null && put.getTimestampMerge() == PutEdge.TimestampMerge.MAX;
      timestampMs = isMax ? Math.max(timestampMs, put.getTimestampMs()) : put.getTimestampMs();
    }
    ensureVertex(put.getSource());
    String result = putElement(id, timestampMs, properties);
    if (!result.startsWith("UNCHANGED")) {
      ensureVertex(put.getTarget());
      lastSequence++;
    }
    return result;
  }

  private String deleteEdge(DeleteEdge delete) {
    Object id = List.of(delete.getSource(), delete.getLabel(), delete.getTarget(), delete.getKey());
    if (findElement(
            id,
            delete.hasExpectedVersion(),
            delete.getExpectedVersion(),
            delete.getIfExists(),
            delete.getIfMatch())
        == null) {
      return "UNCHANGED 0";
    }
    elements.remove(id);
    lastSequence += 2;
    return "DELETED " + (lastSequence - 1);
  }

  private void ensureVertex(VertexId vertex) {
    if (!elements.containsKey(vertex)) {
      putElement(vertex, 0, new TreeMap<>());
    }
  }

  private String putElement(Object id, long timestampMs, SortedMap<String, Property> properties) {
    Element old = elements.get(id);
    if (old != null && old.timestampMs == timestampMs && old.properties.equals(properties)) {
      return "UNCHANGED " + old.version;
    }
    elements.put(id, new Element(++lastSequence, timestampMs, properties));
    return (old == null ? "CREATED " : "UPDATED ") + lastSequence;
  }

  private @Nullable Element findElement(
      Object id,
      boolean hasExpectedVersion,
      long expectedVersion,
      boolean mustExist,
      Filter filter) {
    Element element = elements.get(id);
    if (hasExpectedVersion && expectedVersion != (element == null ? 0 : element.version)) {
      throw new RejectedException(Rejection.CONDITION_FAILED);
    }
    if (mustExist && element == null) {
      throw new RejectedException(Rejection.ELEMENT_MISSING);
    }
    if (!matchesFilter(filter, element == null ? Map.of() : element.properties)) {
      throw new RejectedException(Rejection.FILTER_MISMATCH);
    }
    return element;
  }

  /** Supports {@code not}, {@code exists}, {@code eq} of a string and {@code lt} of a double. */
  private static boolean matchesFilter(Filter filter, Map<String, Property> properties) {
    Property value = properties.getOrDefault(filter.getProperty(), Property.getDefaultInstance());
    boolean isNumber = value.hasIntegerValue() || value.hasDoubleValue();
    return !(filter.hasNot() && matchesFilter(filter.getNot(), properties))
        && (!filter.hasExists()
            || filter.getExists() == properties.containsKey(filter.getProperty()))
        && (!filter.hasEq() || filter.getEq().getStringValue().equals(value.getStringValue()))
        && (!filter.hasLt()
            || (isNumber
                && (double) value.getIntegerValue() + value.getDoubleValue()
                    < filter.getLt().getDoubleValue()));
  }

  private static SortedMap<String, Property> mergeProperties(
      @Nullable Element old, List<Property> updates, List<Property> increments) {
    SortedMap<String, Property> merged =
        old == null ? new TreeMap<>() : new TreeMap<>(old.properties);
    updates.forEach(update -> merged.put(update.getName(), update));
    merged.values().removeIf(value -> value.getKindCase() == Property.KindCase.KIND_NOT_SET);
    increments.forEach(
        increment -> merged.merge(increment.getName(), increment, GraphModel::addNumbers));
    return merged;
  }

  private static Property addNumbers(Property value, Property increment) {
    if (value.hasStringValue()) {
      throw new RejectedException(Rejection.INCREMENT_NOT_NUMERIC);
    }
    long integerSum = value.getIntegerValue() + increment.getIntegerValue();
    return value.hasIntegerValue() && increment.hasIntegerValue()
        ? value.toBuilder().setIntegerValue(integerSum).build()
        : value.toBuilder()
            .setDoubleValue(
                (double) integerSum + value.getDoubleValue() + increment.getDoubleValue())
            .build();
  }
}
