package io.raftgraph.server.cypher.store;

import static java.util.Objects.requireNonNullElse;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.IndexCommand;
import io.raftgraph.cypher.graph.IndexedProperty;
import io.raftgraph.cypher.graph.NamedIndex;
import io.raftgraph.graph.schema.IndexNames;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GetSchemaRequest;
import io.raftgraph.protocol.v1.GetSchemaResponse;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.VertexSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Lists and changes the property indexes in the cluster's schema. */
public final class IndexCatalog {
  /** How long one call waits, and so how late a cancellation or a timeout is noticed. */
  private static final int POLL_INTERVAL_MS = 500;

  private final NativeApi api;
  private final ReadClient client;

  IndexCatalog(NativeApi api, ReadClient client) {
    this.api = api;
    this.client = client;
  }

  public static Set<IndexedProperty> findIndexedProperties(Schema schema) {
    return listIndexes(schema).stream().map(NamedIndex::target).collect(Collectors.toSet());
  }

  List<NamedIndex> listIndexes(Budget budget) {
    return listIndexes(readSchema(budget).getSchema());
  }

  /** Applies {@code commands} as one schema change, and waits until its indexes are built. */
  void applyCommands(List<IndexCommand> commands, Budget budget) {
    GetSchemaResponse current = readSchema(budget);
    if (current.hasPendingSchema()) {
      throw new CypherException(
          ErrorKind.UNAVAILABLE,
          "Another schema change is being validated; retry when it has ended");
    }
    Schema schema = current.getSchema();
    for (IndexCommand command : commands) {
      schema =
          switch (command) {
            case IndexCommand.Create create -> createIndex(schema, create);
            case IndexCommand.Drop drop -> dropIndex(schema, drop);
            case IndexCommand.AcceptKey _ -> schema;
          };
    }
    applySchema(
        ApplySchemaRequest.newBuilder()
            .setSchema(schema)
            .setExpectedVersion(current.getVersion())
            .setWaitMs(POLL_INTERVAL_MS),
        budget);
  }

  private void applySchema(ApplySchemaRequest.Builder request, Budget budget) {
    while (true) {
      NativeApi.Reply reply = api.applySchema(request.build());
      if (reply.error() != null) {
        throw convertError(reply.error(), request.hasPendingChange());
      }
      ApplySchemaResponse response =
          Messages.parseResponse(reply.response(), ApplySchemaResponse.parser());
      if (!response.hasPendingChange()) {
        return;
      }
      request.setPendingChange(response.getPendingChange());
      try {
        budget.checkDeadline();
      } catch (CypherException e) {
        throw createUnfinishedError(String.valueOf(e.getMessage()));
      }
    }
  }

  private static CypherException convertError(ErrorDetail error, boolean wasSubmitted) {
    if (wasSubmitted
        || error.getCode() == ErrorCode.OUTCOME_UNKNOWN
        || error.getCode() == ErrorCode.PARTIALLY_APPLIED) {
      return createUnfinishedError(error.getMessage());
    }
    return error.getCode() == ErrorCode.CONDITION_FAILED
        ? new CypherException(ErrorKind.WRITE_CONFLICT, "Another schema change has intervened")
        : NativeErrors.convertError(error);
  }

  private static CypherException createUnfinishedError(String cause) {
    return new CypherException(
        ErrorKind.OUTCOME_UNKNOWN,
        "The index change may continue; repeat the command with IF NOT EXISTS or IF EXISTS to wait for it. Cause: "
            + cause);
  }

  private static Schema createIndex(Schema schema, IndexCommand.Create command) {
    IndexedProperty target = command.target();
    for (NamedIndex existing : listIndexes(schema)) {
      if (existing.target().equals(target) || existing.name().equals(command.name())) {
        if (command.ifNotExists()) {
          return schema;
        }
        throw new CypherException(
            ErrorKind.INDEX_EXISTS,
            "The index %s on the property %s of the label %s exists already"
                .formatted(
                    CypherException.quote(existing.name()),
                    CypherException.quote(existing.target().property()),
                    CypherException.quote(existing.target().label())));
      }
    }
    VertexSchema.Builder vertex =
        schema.getVerticesOrDefault(target.label(), VertexSchema.getDefaultInstance()).toBuilder()
            .addIndexes(target.property());
    String defaultName = IndexNames.getDefaultName(target.label(), target.property());
    String name = requireNonNullElse(command.name(), findUnusedName(schema, defaultName));
    if (!name.equals(defaultName)) {
      vertex.putIndexNames(target.property(), name);
    }
    return schema.toBuilder().putVertices(target.label(), vertex.build()).build();
  }

  private static Schema dropIndex(Schema schema, IndexCommand.Drop command) {
    List<NamedIndex> matches =
        listIndexes(schema).stream().filter(index -> index.name().equals(command.name())).toList();
    if (matches.isEmpty() && command.ifExists()) {
      return schema;
    }
    if (matches.isEmpty()) {
      throw new CypherException(
          ErrorKind.INDEX_NOT_FOUND,
          "No index has the name %s; SHOW INDEXES lists them"
              .formatted(CypherException.quote(command.name())));
    }
    IndexedProperty target = matches.getFirst().target();
    VertexSchema vertex = schema.getVerticesOrThrow(target.label());
    List<String> properties = new ArrayList<>(vertex.getIndexesList());
    properties.remove(target.property());
    VertexSchema remainder =
        vertex.toBuilder()
            .clearIndexes()
            .addAllIndexes(properties)
            .removeIndexNames(target.property())
            .build();
    return schema.toBuilder().putVertices(target.label(), remainder).build();
  }

  /** Sorted by name. */
  private static List<NamedIndex> listIndexes(Schema schema) {
    List<NamedIndex> indexes = new ArrayList<>();
    schema
        .getVerticesMap()
        .forEach(
            (label, vertex) -> {
              for (String property : vertex.getIndexesList()) {
                IndexedProperty target = new IndexedProperty(label, property);
                indexes.add(new NamedIndex(IndexNames.getName(label, vertex, property), target));
              }
            });
    indexes.sort(Comparator.comparing(NamedIndex::name));
    return indexes;
  }

  private static String findUnusedName(Schema schema, String defaultName) {
    Set<String> names =
        listIndexes(schema).stream().map(NamedIndex::name).collect(Collectors.toSet());
    String name = defaultName;
    for (int suffix = 2; names.contains(name); suffix++) {
      name = defaultName + "_" + suffix;
    }
    return name;
  }

  private GetSchemaResponse readSchema(Budget budget) {
    byte[] response = client.read(GetSchemaRequest.getDefaultInstance(), budget);
    return Messages.parseResponse(response, GetSchemaResponse.parser());
  }
}
