package io.raftgraph.cypher.function;

import io.raftgraph.cypher.graph.SchemaName;
import io.raftgraph.cypher.value.StaticType;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The procedures, none of which has an argument. Those of {@code dbms} tell Neo4j's tools which
 * release's protocol and language to use.
 */
public enum Procedure {
  PING("db.ping", List.of("success"), _ -> List.of(List.of(true))),
  LABELS(
      "db.labels",
      List.of("label"),
      environment -> listLabels(environment, SchemaName.Kind.VERTEX_LABEL)),
  RELATIONSHIP_TYPES(
      "db.relationshipTypes",
      List.of("relationshipType"),
      environment -> listLabels(environment, SchemaName.Kind.EDGE_LABEL)),
  INDEXES(
      "db.indexes",
      List.of("name", "type", "entityType", "labelsOrTypes", "properties"),
      Procedure::listIndexes),
  COMPONENTS(
      "dbms.components",
      List.of("name", "versions", "edition"),
      _ -> List.of(List.of("Neo4j Kernel", List.of("5.26.0"), "community"))),
  LICENSE_AGREEMENT_DETAILS(
      "dbms.licenseAgreementDetails",
      List.of("status", "daysLeftOnTrial", "totalTrialDays"),
      _ -> List.of(List.of("yes", 0L, 0L)));

  private final String qualifiedName;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> columns;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Function<Environment, List<?>> readRows;

  Procedure(String qualifiedName, List<String> columns, Function<Environment, List<?>> readRows) {
    this.qualifiedName = qualifiedName;
    this.columns = columns;
    this.readRows = readRows;
  }

  public static @Nullable Procedure findByName(String name) {
    return Arrays.stream(values())
        .filter(procedure -> procedure.qualifiedName.equals(name))
        .findFirst()
        .orElse(null);
  }

  public static List<String> listNames() {
    return Arrays.stream(values()).map(procedure -> procedure.qualifiedName).toList();
  }

  public List<String> getColumns() {
    return columns;
  }

  /** Returns the name of a function that returns all rows, each as a list. */
  public String getFunctionName() {
    return "procedure " + qualifiedName.toLowerCase(Locale.ROOT);
  }

  static void register(FunctionRegistry registry) {
    for (Procedure procedure : values()) {
      registry.add(
          procedure.getFunctionName(),
          Signature.of(StaticType.ANY),
          (_, environment) -> procedure.readRows.apply(environment));
    }
  }

  private static List<?> listIndexes(Environment environment) {
    return environment.listIndexes().stream()
        .map(
            index ->
                List.of(
                    index.name(),
                    "RANGE",
                    "NODE",
                    List.of(index.target().label()),
                    List.of(index.target().property())))
        .toList();
  }

  private static List<?> listLabels(Environment environment, SchemaName.Kind kind) {
    return environment.listLabels(kind).stream().map(List::of).toList();
  }
}
