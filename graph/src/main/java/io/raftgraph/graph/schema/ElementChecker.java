package io.raftgraph.graph.schema;

import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.protocol.PropertyType;
import io.raftgraph.protocol.v1.Property.KindCase;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Defines when an element conforms to a schema, for writes and for the validation scan. Each check
 * returns a description of the first violation, without keys or values, or null. Not thread-safe.
 */
public final class ElementChecker {
  private final CompiledSchema schema;
  private final PropertyReader property = new PropertyReader();
  private final PropertyReader listElement = new PropertyReader();
  private final Slice vertexLabel = new Slice();

  public ElementChecker(CompiledSchema schema) {
    this.schema = schema;
  }

  public @Nullable String checkVertex(Slice vertex, Slice properties) {
    return checkProperties(ElementKind.VERTEX, VertexIds.getLabel(vertex, vertexLabel), properties);
  }

  /** Also checks the labels of the endpoints, which a put of the edge may create. */
  public @Nullable String checkEdge(Slice source, Slice label, Slice target, Slice properties) {
    String violation = checkProperties(ElementKind.EDGE, label, properties);
    if (violation != null || !schema.isStrict()) {
      return violation;
    }
    violation = checkLabel(ElementKind.VERTEX, VertexIds.getLabel(source, vertexLabel));
    return violation != null
        ? violation
        : checkLabel(ElementKind.VERTEX, VertexIds.getLabel(target, vertexLabel));
  }

  public @Nullable String checkLabel(ElementKind kind, Slice label) {
    return schema.isStrict() && schema.findLabel(kind, label) == null
        ? describeUndeclared(kind.describeLabel(label.toUtf8String()))
        : null;
  }

  /** Checks that a strict schema declares the property {@code name} for {@code label}. */
  @Nullable String checkPropertyName(ElementKind kind, Slice label, Slice name) {
    LabelSchema declared = schema.findLabel(kind, label);
    if (declared == null) {
      return checkLabel(kind, label);
    }
    return schema.isStrict() && declared.findType(name) == null
        ? describeUndeclared(kind.describeProperty(label.toUtf8String(), name.toUtf8String()))
        : null;
  }

  /** Checks that a strict schema declares the property {@code name} for any label. */
  public @Nullable String checkPropertyName(ElementKind kind, Slice name) {
    return schema.isStrict() && !schema.declaresProperty(kind, name)
        ? describeUndeclared(
            kind.name().toLowerCase(Locale.ROOT)
                + " property "
                + ElementKind.quoteName(name.toUtf8String()))
        : null;
  }

  /** Checks that a strict schema declares the property {@code name} for any vertex or edge. */
  public @Nullable String checkPropertyName(Slice name) {
    return schema.isStrict()
            && !schema.declaresProperty(ElementKind.VERTEX, name)
            && !schema.declaresProperty(ElementKind.EDGE, name)
        ? describeUndeclared("property " + ElementKind.quoteName(name.toUtf8String()))
        : null;
  }

  private @Nullable String checkProperties(ElementKind kind, Slice label, Slice properties) {
    LabelSchema declared = schema.findLabel(kind, label);
    if (declared == null) {
      return checkLabel(kind, label);
    }
    for (property.wrap(properties); property.next(); ) {
      PropertyType type = declared.findType(property.name());
      if (type == null) {
        if (schema.isStrict()) {
          return checkPropertyName(kind, label, property.name());
        }
      } else if (!hasType(type)) {
        return describeMismatch(kind, label, type);
      }
    }
    return null;
  }

  /** If a list has an element of another type, leaves {@link #listElement} at it. */
  private boolean hasType(PropertyType type) {
    if (property.kind() != KindCase.LIST_VALUE) {
      return !type.isList() && property.kind() == type.getScalarKind();
    }
    if (!type.isList()) {
      return false;
    }
    // A ValueList has the encoding of a PropertyMap without names.
    for (listElement.wrap(property.bytesValue()); listElement.next(); ) {
      if (listElement.kind() != type.getScalarKind()) {
        return false;
      }
    }
    return true;
  }

  private String describeMismatch(ElementKind kind, Slice label, PropertyType type) {
    boolean isInList = type.isList() && property.kind() == KindCase.LIST_VALUE;
    return "%s is declared as %s, but %s"
        .formatted(
            kind.describeProperty(label.toUtf8String(), property.name().toUtf8String()),
            type.getSchemaName(),
            isInList
                ? "an element is " + describeKind(listElement.kind())
                : "the value is " + describeKind(property.kind()));
  }

  private static String describeKind(KindCase kind) {
    return switch (kind) {
      case STRING_VALUE -> "a string";
      case INTEGER_VALUE -> "an integer";
      case DOUBLE_VALUE -> "a double";
      case BOOLEAN_VALUE -> "a boolean";
      case LIST_VALUE -> "a list";
      case KIND_NOT_SET -> "null";
    };
  }

  private static String describeUndeclared(String subject) {
    return subject + " is not declared in the strict schema";
  }
}
