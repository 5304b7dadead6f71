package io.raftgraph.engine.schema;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import io.raftgraph.graph.schema.ElementChecker;
import io.raftgraph.graph.schema.ElementKind;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the labels and property names in one type of encoded query message. It does not decode the
 * message, so that a strict schema keeps the gain of cached plans. Immutable once created.
 */
final class QueryNames {
  private enum Role {
    VERTEX_LABEL,
    EDGE_LABEL,
    VERTEX_PROPERTY,
    EDGE_PROPERTY,
    ANY_PROPERTY,
    /** A path into a result, such as {@code sum.amount}. */
    RESULT_PATH,
    OTHER
  }

  private record CacheKey(Descriptor type, Role filterRole) {}

  private static final int MAX_DEPTH = 64;
  private static final Pattern PROPERTY_PATH =
      Pattern.compile(
          "(?:neighbor_edges\\.)?(?:edge_|vertex_)?(?:properties|sum|min|max)\\.(.+)",
          Pattern.DOTALL);

  /** By field number: the role of a string, or the names of a nested message. */
  private final @Nullable Role[] roles;

  private final @Nullable QueryNames[] nestedNames;

  private QueryNames(Descriptor type) {
    int length = 1 + type.getFields().stream().mapToInt(FieldDescriptor::getNumber).max().orElse(0);
    roles = new Role[length];
    nestedNames = new QueryNames[length];
  }

  /** Throws {@link IllegalStateException} if {@link #getRole} lacks a field of {@code type}. */
  static QueryNames create(Descriptor type) {
    return create(type, Role.OTHER, new HashMap<>());
  }

  /** Describes the first name in the rest of {@code input} that is undeclared, or returns null. */
  @Nullable String findViolation(WireReader input, ElementChecker checker) {
    try {
      return findViolation(input, input.position() + input.remaining(), checker, new Slice(), 0);
    } catch (MalformedDataException _) {
      // The query's handler reports it.
      return null;
    }
  }

  private @Nullable String findViolation(
      WireReader input, int end, ElementChecker checker, Slice text, int depth) {
    if (depth > MAX_DEPTH) {
      throw new MalformedDataException("messages are nested deeper than " + MAX_DEPTH + " levels");
    }
    String violation = null;
    while (violation == null && input.position() < end) {
      int tag = input.readVarint32();
      int number = WireFormat.getTagFieldNumber(tag);
      boolean isCandidate =
          number < roles.length
              && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      QueryNames nested = isCandidate ? nestedNames[number] : null;
      Role role = isCandidate ? roles[number] : null;
      if (nested != null) {
        int nestedEnd = input.readVarint32() + input.position();
        violation = nested.findViolation(input, nestedEnd, checker, text, depth + 1);
      } else if (role == null) {
        input.skipField(tag);
      } else if (!text.readDelimited(input).isEmpty()) {
        violation = checkName(role, text, checker);
      }
    }
    return violation;
  }

  private static @Nullable String checkName(Role role, Slice name, ElementChecker checker) {
    return switch (role) {
      case VERTEX_LABEL -> checker.checkLabel(ElementKind.VERTEX, name);
      case EDGE_LABEL -> checker.checkLabel(ElementKind.EDGE, name);
      case VERTEX_PROPERTY -> checker.checkPropertyName(ElementKind.VERTEX, name);
      case EDGE_PROPERTY -> checker.checkPropertyName(ElementKind.EDGE, name);
      case ANY_PROPERTY -> checker.checkPropertyName(name);
      case RESULT_PATH -> {
        Matcher path = PROPERTY_PATH.matcher(name.toUtf8String());
        yield path.matches() ? checker.checkPropertyName(Slice.of(path.group(1))) : null;
      }
      case OTHER -> null;
    };
  }

  /** {@code filterRole} is the role of {@code Filter.property} within {@code type}. */
  private static QueryNames create(
      Descriptor type, Role filterRole, Map<CacheKey, QueryNames> cache) {
    QueryNames names = cache.get(new CacheKey(type, filterRole));
    if (names != null) {
      return names;
    }
    names = new QueryNames(type);
    cache.put(new CacheKey(type, filterRole), names);
    for (FieldDescriptor field : type.getFields()) {
      if (field.getType() == FieldDescriptor.Type.STRING) {
        names.roles[field.getNumber()] =
            type.equals(Filter.getDescriptor()) ? filterRole : getRole(field);
      } else if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        boolean startsFilter =
            filterRole == Role.OTHER && field.getMessageType().equals(Filter.getDescriptor());
        names.nestedNames[field.getNumber()] =
            create(field.getMessageType(), startsFilter ? getRole(field) : filterRole, cache);
      }
    }
    return names;
  }

  /** Returns the role of a string field, or that of the property names in a filter field. */
  private static Role getRole(FieldDescriptor field) {
    return switch (field.getName()) {
      case "label" ->
          field.getContainingType().getName().equals("EdgeId")
              ? Role.EDGE_LABEL
              : Role.VERTEX_LABEL;
      case "properties" ->
          field.getContainingType().getName().equals("GetRequest")
              ? Role.ANY_PROPERTY
              : Role.VERTEX_PROPERTY;
      case "vertex_labels" -> Role.VERTEX_LABEL;
      case "labels" -> Role.EDGE_LABEL;
      case "vertex_properties",
          "vertex_filter",
          "filter",
          "until",
          "vertex_sum",
          "vertex_min",
          "vertex_max",
          "group_by_vertex_properties" ->
          Role.VERTEX_PROPERTY;
      case "edge_properties",
          "edge_filter",
          "property",
          "sum",
          "min",
          "max",
          "group_by_edge_properties" ->
          Role.EDGE_PROPERTY;
      case "result_filter", "field" -> Role.RESULT_PATH;
      case "key", "string_value", "bookmark", "page_token", "response_fields" -> Role.OTHER;
      default -> throw new IllegalStateException(field.getFullName() + " needs a role");
    };
  }
}
