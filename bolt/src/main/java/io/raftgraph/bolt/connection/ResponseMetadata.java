package io.raftgraph.bolt.connection;

import static java.util.Objects.requireNonNullElse;

import io.raftgraph.bolt.codec.Request.NotificationFilter;
import io.raftgraph.cypher.plan.Notification;
import io.raftgraph.cypher.session.StatementSummary;
import io.raftgraph.cypher.transaction.UpdateCounters;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the metadata of {@code SUCCESS} responses, with the keys that drivers read. */
final class ResponseMetadata {
  static final String DATABASE = "neo4j";
  private static final long ROUTING_TTL_SECONDS = 10;

  private ResponseMetadata() {}

  /** Every node coordinates reads and writes, so it has all three roles. */
  static Map<String, Object> describeRoutes(String database, List<String> addresses) {
    List<Map<String, Object>> servers =
        Stream.of("ROUTE", "READ", "WRITE")
            .map(role -> Map.<String, Object>of("role", role, "addresses", addresses))
            .toList();
    return Map.of("rt", Map.of("ttl", ROUTING_TTL_SECONDS, "db", database, "servers", servers));
  }

  static Map<String, Object> describeBookmark(String bookmark) {
    return bookmark.isEmpty() ? Map.of() : Map.of("bookmark", bookmark);
  }

  static Map<String, Object> describeSummary(StatementSummary summary, NotificationFilter filter) {
    Map<String, Object> metadata = new HashMap<>(describeBookmark(summary.bookmark()));
    metadata.put("type", summary.isWriting() ? "rw" : "r");
    metadata.put("db", DATABASE);
    metadata.put("t_last", 0L);
    if (summary.isWriting()) {
      metadata.put("stats", describeCounters(summary.counters()));
    }
    if (!summary.plan().isEmpty()) {
      metadata.put("plan", describePlan(summary.plan()));
    }
    if (summary.lagMs() != null) {
      metadata.put("lag_ms", summary.lagMs());
    }
    List<Map<String, Object>> notifications = selectNotifications(summary, filter);
    if (!notifications.isEmpty()) {
      metadata.put("notifications", notifications);
    }
    return metadata;
  }

  private static List<Map<String, Object>> selectNotifications(
      StatementSummary summary, NotificationFilter filter) {
    if ("OFF".equals(filter.minimumSeverity())) {
      return List.of();
    }
    List<Map<String, Object>> notifications = new ArrayList<>();
    summary.notifications().forEach(warning -> notifications.add(describeNotification(warning)));
    // The Java and JavaScript drivers expose no metadata that Neo4j does not send.
    if (summary.lagMs() != null && !"WARNING".equals(filter.minimumSeverity())) {
      notifications.add(
          describeNotification(
              "FollowerLag", "lag_ms=" + summary.lagMs(), "INFORMATION", "GENERIC"));
    }
    List<String> disabled = requireNonNullElse(filter.disabledCategories(), List.of());
    notifications.removeIf(notification -> disabled.contains(notification.get("category")));
    return notifications;
  }

  private static Map<String, Object> describeCounters(UpdateCounters counters) {
    Map<String, Object> statistics =
        new HashMap<>(
            Map.of(
                "nodes-created", counters.verticesCreated(),
                "nodes-deleted", counters.verticesDeleted(),
                "relationships-created", counters.edgesCreated(),
                "relationships-deleted", counters.edgesDeleted(),
                "properties-set", counters.propertiesSet(),
                "labels-added", counters.labelsAdded()));
    statistics.values().removeIf(count -> count.equals(0L));
    return statistics;
  }

  /** The steps are the children of one root, so that the nesting does not grow with the plan. */
  private static Map<String, Object> describePlan(List<String> lines) {
    List<Object> steps = new ArrayList<>();
    for (String line : lines) {
      String[] parts = line.stripLeading().split(" ", 2);
      steps.add(
          describeOperator(
              parts[0], Map.of("Details", parts.length == 2 ? parts[1] : ""), List.of()));
    }
    return describeOperator(
        "ProduceResults", Map.of("string-representation", String.join("\n", lines)), steps);
  }

  private static Map<String, Object> describeOperator(
      String name, Map<String, Object> arguments, List<Object> children) {
    return Map.of(
        "operatorType", name, "args", arguments, "identifiers", List.of(), "children", children);
  }

  private static Map<String, Object> describeNotification(Notification notification) {
    String name =
        Stream.of(notification.name().split("_"))
            .map(word -> word.charAt(0) + word.substring(1).toLowerCase(Locale.ROOT))
            .collect(Collectors.joining());
    return describeNotification(
        name, notification.getDescription(), "WARNING", getCategory(notification));
  }

  private static Map<String, Object> describeNotification(
      String name, String description, String severity, String category) {
    return Map.of(
        "code",
        "Neo.ClientNotification.Statement." + name,
        "title",
        name,
        "description",
        description,
        "severity",
        severity,
        "category",
        category);
  }

  private static String getCategory(Notification notification) {
    return notification == Notification.UNANCHORED_SCAN ? "PERFORMANCE" : "GENERIC";
  }
}
