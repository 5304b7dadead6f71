package io.raftgraph.engine.rebuild;

import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.metadata.SuspendedRetention;
import io.raftgraph.engine.metadata.SuspendedTtls;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Credential;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Replaces the values of the metadata group by those of a node's cache, in one entry. */
final class MetadataRebuild {
  /** The values that describe a group's own log, which another log must not get. */
  private static final List<String> LOG_KEY_PREFIXES =
      List.of(
          "checkpoint",
          SystemKeys.FEATURE_LEVEL,
          "placement",
          "retention/",
          "dictionary/",
          "verify/",
          "write/",
          "pin/");

  private MetadataRebuild() {}

  /** See {@link Rebuilds#rebuildMetadata}. */
  static void replaceValues(
      Evaluator evaluator, MetadataStore cache, Predicate<String> keepsCredential) {
    SortedMap<String, byte[]> values = new TreeMap<>(cache.getConfiguredValues());
    cache.list("").forEach((key, value) -> values.put(key, value.bytes()));
    values.keySet().removeIf(MetadataRebuild::describesLog);
    values.compute(
        SystemKeys.RETENTION_POLICY, (_, bytes) -> SuspendedRetention.suspendPolicy(bytes));
    evaluator.listSystemValues("").keySet().stream()
        .filter(key -> !describesLog(key) && !values.containsKey(key))
        .forEach(key -> evaluator.setSystemValue(key, null));
    values.forEach(
        (key, bytes) ->
            evaluator.setSystemValue(key, withdrawPermission(key, bytes, keepsCredential)));
  }

  /**
   * A lost change may have removed any TTL or revoked any token, and their effects cannot be
   * undone.
   */
  private static byte[] withdrawPermission(
      String key, byte[] bytes, Predicate<String> keepsCredential) {
    if (key.startsWith(SystemKeys.EDGE_TTL_PREFIX)) {
      return SuspendedTtls.suspendTtl(bytes);
    }
    if (key.startsWith(SystemKeys.CREDENTIAL_PREFIX)) {
      Credential credential = Slice.of(bytes).parseMessage(Credential.parser());
      return keepsCredential.test(credential.getName())
          ? bytes
          : credential.toBuilder().setRevoked(true).build().toByteArray();
    }
    return bytes;
  }

  private static boolean describesLog(String key) {
    return !key.equals(SystemKeys.RETENTION_POLICY)
        && LOG_KEY_PREFIXES.stream().anyMatch(key::startsWith);
  }
}
