package io.raftgraph.kafka;

import io.raftgraph.client.ClientBuilder;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.types.Password;
import org.jspecify.annotations.Nullable;

/** The connector's properties. */
final class SourceConfig extends AbstractConfig {
  static final String ADDRESSES = "raftgraph.addresses";
  static final String TOKEN = "raftgraph.token";
  static final String CA_FILE = "raftgraph.ca.file";
  static final String TOPIC = "topic";
  static final String START = "start";
  static final String LABELS = "labels";
  static final String OPERATIONS = "operations";
  static final String VALUE_FORMAT = "value.format";
  static final String ALLOWS_FILTER_CHANGE = "filter.change.allowed";

  private static final List<Change.Operation> KNOWN_OPERATIONS =
      Arrays.stream(Change.Operation.values())
          .filter(operation -> operation != Change.Operation.UNRECOGNIZED)
          .filter(operation -> operation != Change.Operation.OPERATION_UNSPECIFIED)
          .toList();

  static final ConfigDef DEFINITION =
      new ConfigDef()
          .define(
              ADDRESSES,
              ConfigDef.Type.LIST,
              ConfigDef.NO_DEFAULT_VALUE,
              Importance.HIGH,
              "The gRPC addresses (HOST:PORT) of some nodes.")
          .define(
              TOKEN,
              ConfigDef.Type.PASSWORD,
              null,
              Importance.HIGH,
              "A token with the stream role.")
          .define(
              CA_FILE,
              ConfigDef.Type.STRING,
              null,
              Importance.HIGH,
              "A PEM file of certificate authorities on each worker. Enables TLS.")
          .define(
              TOPIC,
              ConfigDef.Type.STRING,
              ConfigDef.NO_DEFAULT_VALUE,
              new ConfigDef.NonEmptyString(),
              Importance.HIGH,
              "The topic of all records.")
          .define(
              START,
              ConfigDef.Type.STRING,
              ConfigDef.NO_DEFAULT_VALUE,
              (name, value) -> parseStart(String.valueOf(value)),
              Importance.HIGH,
              "Where a shard without an offset starts: snapshot, or a past ISO 8601 time.")
          .define(
              LABELS,
              ConfigDef.Type.LIST,
              "",
              Importance.MEDIUM,
              "Only vertices and edges with these labels. Empty selects all.")
          .define(
              OPERATIONS,
              ConfigDef.Type.LIST,
              "",
              (name, value) -> parseOperations((List<?>) value),
              Importance.MEDIUM,
              "Only these operations, such as PUT_IN_EDGE. Empty selects all.")
          .define(
              VALUE_FORMAT,
              ConfigDef.Type.STRING,
              "map",
              ConfigDef.CaseInsensitiveValidString.in("map", "text"),
              Importance.MEDIUM,
              "map for JsonConverter and transformations, or text, which is faster, for StringConverter.")
          .define(
              ALLOWS_FILTER_CHANGE,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.LOW,
              "Continues from offsets that were stored with other labels or operations.");

  SourceConfig(Map<String, String> properties) {
    super(DEFINITION, properties, false);
  }

  RaftGraphClient connectClient() {
    ClientBuilder builder = RaftGraphClient.newBuilder(getList(ADDRESSES));
    Password token = getPassword(TOKEN);
    if (token != null) {
      builder.setToken(token.value());
    }
    String caFile = getString(CA_FILE);
    if (caFile != null) {
      try {
        builder.setTrustedCertificates(Path.of(caFile));
      } catch (IOException e) {
        throw new ConfigException(CA_FILE, caFile, "cannot read it: " + e);
      }
    }
    return builder.connect();
  }

  StartPosition getStart() {
    return parseStart(getString(START));
  }

  ValueFormat getValueFormat() {
    return ValueFormat.valueOf(getString(VALUE_FORMAT).toUpperCase(Locale.ROOT));
  }

  List<Change.Operation> getOperations() {
    return parseOperations(getList(OPERATIONS));
  }

  /** Returns a text that is equal for equal filters. */
  String describeFilter() {
    return "labels=%s operations=%s"
        .formatted(
            joinSorted(getList(LABELS).stream()),
            joinSorted(getOperations().stream().map(Enum::name)));
  }

  private static String joinSorted(Stream<String> values) {
    return String.join(",", values.distinct().sorted().toList());
  }

  /**
   * Connect stores the first offset some time after the first record. A task that restarts in
   * between resolves the start again, so a start that moves with time could skip changes.
   */
  private static StartPosition parseStart(String value) {
    if (value.equalsIgnoreCase("snapshot")) {
      return StartPosition.snapshot();
    }
    Instant time;
    try {
      time = OffsetDateTime.parse(value).toInstant();
    } catch (DateTimeParseException e) {
      throw new ConfigException(
          START,
          value,
          "must be snapshot or a time such as 2026-01-31T09:00:00Z; a start at the earliest or latest change could skip changes when a task restarts");
    }
    if (time.isAfter(Instant.now())) {
      throw new ConfigException(START, value, "must not be in the future");
    }
    return StartPosition.atTime(time);
  }

  private static List<Change.Operation> parseOperations(@Nullable List<?> names) {
    return names == null
        ? List.of()
        : names.stream().map(name -> parseOperation(name.toString())).toList();
  }

  private static Change.Operation parseOperation(String name) {
    return KNOWN_OPERATIONS.stream()
        .filter(operation -> operation.name().equals(name.toUpperCase(Locale.ROOT)))
        .findFirst()
        .orElseThrow(
            () -> new ConfigException(OPERATIONS, name, "must be one of " + KNOWN_OPERATIONS));
  }
}
