package io.raftgraph.protocol;

import io.raftgraph.protocol.v1.Property.KindCase;
import java.util.Arrays;
import java.util.Optional;

/** A type that a schema can declare for a property. */
public enum PropertyType {
  STRING("string", KindCase.STRING_VALUE, false),
  INTEGER("integer", KindCase.INTEGER_VALUE, false),
  DOUBLE("double", KindCase.DOUBLE_VALUE, false),
  BOOLEAN("boolean", KindCase.BOOLEAN_VALUE, false),
  STRING_LIST("list<string>", KindCase.STRING_VALUE, true),
  INTEGER_LIST("list<integer>", KindCase.INTEGER_VALUE, true),
  DOUBLE_LIST("list<double>", KindCase.DOUBLE_VALUE, true),
  BOOLEAN_LIST("list<boolean>", KindCase.BOOLEAN_VALUE, true);

  private final String schemaName;
  private final KindCase scalarKind;
  private final boolean isList;

  PropertyType(String schemaName, KindCase scalarKind, boolean isList) {
    this.schemaName = schemaName;
    this.scalarKind = scalarKind;
    this.isList = isList;
  }

  public static Optional<PropertyType> findBySchemaName(String schemaName) {
    return Arrays.stream(values()).filter(type -> type.schemaName.equals(schemaName)).findFirst();
  }

  /** Returns the type's name in a schema, such as {@code list<string>}. */
  public String getSchemaName() {
    return schemaName;
  }

  /** Returns the kind of the value, or of each element of a list. */
  public KindCase getScalarKind() {
    return scalarKind;
  }

  public boolean isList() {
    return isList;
  }
}
