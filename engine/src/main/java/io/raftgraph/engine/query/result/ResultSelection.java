package io.raftgraph.engine.query.result;

import com.google.protobuf.Message;
import io.raftgraph.engine.query.request.QueryValidator;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.Numbers;
import io.raftgraph.graph.traversal.PropertyFilter;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.Vertex;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code result_filter}, {@code order_by} and {@code result_limit} of a traversal. They apply
 * to encoded elements, so one implementation serves every kind of result. Owned by one loop.
 */
public final class ResultSelection {
  private static final int MAX_FIELD_COUNT = 16;

  private final TraverseRequest request;
  private final boolean hasHopRange;
  private final Message prototype;

  /** The keys of {@code order_by}, followed by the other fields that the filter tests. */
  private final List<ResultField> fields = new ArrayList<>();

  private final @Nullable PropertyFilter filter;
  private final PropertyReader leftValue = new PropertyReader();
  private final PropertyReader rightValue = new PropertyReader();

  /** Throws INVALID_ARGUMENT unless the elements of the result have all named fields. */
  public ResultSelection(TraverseRequest request, boolean hasHopRange) {
    this.request = request;
    this.hasHopRange = hasHopRange;
    this.prototype =
        switch (request.getResult()) {
          case VERTICES, COMMON_VERTICES -> Vertex.getDefaultInstance();
          case EDGES -> Edge.getDefaultInstance();
          case PATHS, SIMPLE_PATHS -> GraphPath.getDefaultInstance();
          case AGGREGATES, UNRECOGNIZED -> Aggregates.getDefaultInstance();
        };
    this.filter = request.hasResultFilter() ? new PropertyFilter(request.getResultFilter()) : null;
    request.getOrderByList().forEach(key -> addField(key.getField(), "order_by.field"));
    addFilterFields(request.getResultFilter());
  }

  long getLimit() {
    return request.hasResultLimit()
        ? Integer.toUnsignedLong(request.getResultLimit())
        : Long.MAX_VALUE;
  }

  /** Returns the values by which the encoded {@code element} is filtered and ordered. */
  List<Slice> readValues(Slice element) {
    List<Slice> values = new ArrayList<>(fields.size());
    for (ResultField field : fields) {
      values.add(field.readValue(element, leftValue));
    }
    return values;
  }

  boolean acceptsElement(List<Slice> values) {
    return filter == null
        || filter.matches(
            (path, reader) -> {
              Slice value = values.get(findField(path));
              reader.moveToMessage(value);
              return !value.isEmpty();
            });
  }

  /** Compares the results of {@link #readValues}. An absent value is last in both directions. */
  int compareElements(List<Slice> left, List<Slice> right) {
    int order = 0;
    for (int index = 0; order == 0 && index < request.getOrderByCount(); index++) {
      order = Boolean.compare(left.get(index).isEmpty(), right.get(index).isEmpty());
      if (order == 0) {
        order =
            compareValues(
                    leftValue.moveToMessage(left.get(index)),
                    rightValue.moveToMessage(right.get(index)))
                * (request.getOrderBy(index).getDescending() ? -1 : 1);
      }
    }
    return order;
  }

  private static int compareValues(PropertyReader left, PropertyReader right) {
    if (getTypeRank(left) != getTypeRank(right)) {
      return getTypeRank(left) - getTypeRank(right);
    }
    return switch (left.kind()) {
      case INTEGER_VALUE, DOUBLE_VALUE -> Numbers.compare(left, right);
      case STRING_VALUE -> left.bytesValue().compareTo(right.bytesValue());
      case BOOLEAN_VALUE -> Boolean.compare(left.booleanValue(), right.booleanValue());
      case LIST_VALUE, KIND_NOT_SET -> 0;
    };
  }

  private static int getTypeRank(PropertyReader value) {
    return switch (value.kind()) {
      case INTEGER_VALUE, DOUBLE_VALUE -> 0;
      case STRING_VALUE -> 1;
      case BOOLEAN_VALUE -> 2;
      case LIST_VALUE, KIND_NOT_SET -> 3;
    };
  }

  /** Returns the index of {@code path} in {@link #fields}, or -1. */
  private int findField(Slice path) {
    int index = fields.size() - 1;
    while (index >= 0 && !fields.get(index).path().equals(path)) {
      index--;
    }
    return index;
  }

  private void addFilterFields(Filter condition) {
    String path = condition.getProperty();
    if (!path.isEmpty() && findField(Slice.of(path)) < 0) {
      addField(path, "result_filter.property");
    }
    condition.getAndList().forEach(this::addFilterFields);
    condition.getOr().getFiltersList().forEach(this::addFilterFields);
    if (condition.hasNot()) {
      addFilterFields(condition.getNot());
    }
  }

  private void addField(String path, String requestField) {
    QueryValidator.requireAtMost(
        fields.size() + 1, MAX_FIELD_COUNT, "order_by with result_filter", "fields");
    QueryValidator.validateText(path, 2 * Limits.MAX_PROPERTY_NAME_BYTES, requestField, "");
    String subject = requestField + " '" + path + "'";
    ResultField field = ResultField.resolve(prototype.getDescriptorForType(), path, subject);
    QueryValidator.require(
        isReturned(field),
        subject,
        "is not returned; request it in aggregates or in the projection");
    fields.add(field);
  }

  private boolean isReturned(ResultField field) {
    AggregateRequest aggregates = request.getAggregates();
    String name = field.propertyName().toUtf8String();
    return switch (field.fields().getFirst().getName()) {
      case "properties", "version" -> isProjected(name);
      case "hops" -> hasHopRange || aggregates.getGroupByHops();
      case "vertex" -> aggregates.getGroupByNeighbor();
      case "start" -> aggregates.getGroupByStart();
      case "previous" -> aggregates.getGroupByPrevious();
      case "count_vertices" -> aggregates.getCountVertices();
      case "edge_properties" -> aggregates.getGroupByEdgePropertiesList().contains(name);
      case "vertex_properties" -> aggregates.getGroupByVertexPropertiesList().contains(name);
      case "sum" -> aggregates.getSumList().contains(name);
      case "min" -> aggregates.getMinList().contains(name);
      case "max" -> aggregates.getMaxList().contains(name);
      case "vertex_sum" -> aggregates.getVertexSumList().contains(name);
      case "vertex_min" -> aggregates.getVertexMinList().contains(name);
      case "vertex_max" -> aggregates.getVertexMaxList().contains(name);
      case "neighbor_edges" ->
          aggregates.hasNeighborEdges() && isAggregated(aggregates.getNeighborEdges(), field);
      default -> true;
    };
  }

  private static boolean isAggregated(
      AggregateRequest.NeighborEdges aggregates, ResultField field) {
    return switch (field.fields().getLast().getName()) {
      case "sum" -> aggregates.getSumList().contains(field.propertyName().toUtf8String());
      case "min" -> aggregates.getMinList().contains(field.propertyName().toUtf8String());
      case "max" -> aggregates.getMaxList().contains(field.propertyName().toUtf8String());
      default -> true;
    };
  }

  /** Returns whether an element has the property {@code name}, or its version if that is empty. */
  private boolean isProjected(String name) {
    boolean isEdge = prototype instanceof Edge;
    List<String> names =
        isEdge ? request.getEdgePropertiesList() : request.getVertexPropertiesList();
    return names.isEmpty()
        ? isEdge || request.getIncludeVertexProperties()
        : name.isEmpty() || names.contains(name);
  }
}
