package io.raftgraph.engine.archive;

import io.raftgraph.engine.metadata.SuspendedTtls;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.SystemValueLog;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Creates the entry that ends a restored log. It depends only on the log before it, so all replicas
 * of a group append the same one.
 */
final class FinalEntries {
  /** The values that name the nodes, files, consumers or credentials of the archived cluster. */
  private static final List<String> REMOVED_KEY_PREFIXES =
      List.of(
          SystemKeys.CLUSTER_MAP,
          SystemKeys.CONFIRMED_NODES,
          SystemKeys.CREDENTIAL_PREFIX,
          SystemKeys.DEFERRED_BYTES_PREFIX,
          SystemKeys.GROUP_POSITION_PREFIX,
          SystemKeys.GROUP_SILENCE_PREFIX,
          SystemKeys.GROUP_START_TOKENS_PREFIX,
          SystemKeys.GROUP_STATE_PREFIX,
          SystemKeys.LAST_MEMBERSHIP_CHANGE,
          SystemKeys.LOG_PIN_PREFIX,
          SystemKeys.PENDING_BYTES_PREFIX,
          SystemKeys.PLACEMENT,
          SystemKeys.SNAPSHOT_PIN_PREFIX,
          SystemKeys.UNVERIFIED_LINK_PREFIX);

  private FinalEntries() {}

  /**
   * The retained log starts after {@code lastIndex}, because replicas hold different parts of it.
   */
  static byte[] createPayload(SystemValueLog log, long lastIndex, boolean suspendsTtls) {
    SortedMap<String, byte[]> newValues = new TreeMap<>();
    newValues.put(
        SystemKeys.RETENTION_FLOOR,
        new RetentionFloor(lastIndex + 1, log.getNextSequence(), log.getLoggedTimeMs()).encode());
    if (suspendsTtls) {
      log.listValues(SystemKeys.EDGE_TTL_PREFIX)
          .forEach((key, value) -> newValues.put(key, SuspendedTtls.suspendTtl(value.bytes())));
    }
    return log.createEntry(
        REMOVED_KEY_PREFIXES.stream()
            .flatMap(prefix -> log.listValues(prefix).keySet().stream())
            .toList(),
        newValues);
  }
}
