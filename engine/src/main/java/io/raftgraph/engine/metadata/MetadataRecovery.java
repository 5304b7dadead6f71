package io.raftgraph.engine.metadata;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.OverrideRecord;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.raft.HistoryEpochs;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Brings back the credentials, policies and consumer groups that an override of the metadata group
 * has lost. Every node caches them, and keeps its cache until the new history includes it. Runs on
 * the control loop.
 */
final class MetadataRecovery implements ReplicaListener {
  private static final MessageType OFFER_VALUES = new MessageType(35);
  private static final long OFFER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  private final MetadataStore cache;

  private MetadataRecovery(MetadataStore cache) {
    this.cache = cache;
  }

  static void install(Replicas replicas, MetadataStore cache) {
    replicas.addListener(new MetadataRecovery(cache));
    LeaderCalls.register(
        replicas,
        OFFER_VALUES,
        (leader, caller, request) -> {
          mergeValues(leader, SystemValueCalls.readValues(request));
          LeaderCalls.awaitCommit(leader, caller, caller::reply);
        });
  }

  /** Returns whether {@code values}, of {@code epoch}, supersede those of an earlier epoch. */
  static boolean includesValues(
      int epoch, Map<String, SystemValue> values, Map<String, SystemValue> earlierValues) {
    OverrideRecord record = OverrideRecord.decode(values.get(OverrideRecord.KEY));
    return record.epoch() == epoch && record.mergedRank() >= getRank(earlierValues);
  }

  static void offerValues(EngineLoop loop, Map<String, SystemValue> values) {
    Map<String, SystemValue> offered = new TreeMap<>(values);
    offered.keySet().removeIf(key -> !isRanked(key) && !key.equals(OverrideRecord.KEY));
    loop.getCalls()
        .callLeader(
            loop.getTopology().getMetadataShard(),
            OFFER_VALUES,
            loop.getNowNs() + OFFER_TIMEOUT_NS,
            ShardCall.of(
                request -> SystemValueCalls.writeValues(offered, request), _ -> {}, _ -> {}));
  }

  @Override
  public void onRoleChanged(Replica replica) {
    if (!replica.isMetadataGroup() || !replica.isLeader()) {
      return;
    }
    Evaluator evaluator = replica.getEvaluator();
    int epoch = HistoryEpochs.getEpoch(replica.getTerm());
    if (OverrideRecord.decode(evaluator.getSystemValue(OverrideRecord.KEY)).epoch() == epoch) {
      return;
    }

    Map<String, SystemValue> values = replica.getState().listSystemValues("");
    ClusterMap storedMap =
        MetadataImage.decodeMap(
            values.get(MetadataImage.CLUSTER_MAP_KEY), ClusterMap.getDefaultInstance());
    if (HistoryEpochs.getEpoch(storedMap.getVersion()) == epoch) {
      // An earlier release ran this override, and the values have been in use since.
      evaluator.setSystemValue(
          OverrideRecord.KEY, new OverrideRecord(epoch, Long.MAX_VALUE, 0, Set.of()).encode());
      return;
    }

    long lastVersion = 0;
    for (Map.Entry<String, SystemValue> entry : values.entrySet()) {
      lastVersion = Math.max(lastVersion, entry.getValue().version());
      if (isRecoverable(entry.getKey())) {
        lastVersion =
            Math.max(lastVersion, recoverValue(evaluator, entry.getKey(), entry.getValue()));
      }
    }
    evaluator.setSystemValue(
        OverrideRecord.KEY,
        new OverrideRecord(epoch, getRank(values), lastVersion, Set.of()).encode());
    mergeValues(replica, cache.list(""));
  }

  /** Adopts {@code offered} if it is the newest so far, except for keys set since the override. */
  private static void mergeValues(Replica leader, Map<String, SystemValue> offered) {
    Evaluator evaluator = leader.getEvaluator();
    OverrideRecord record = OverrideRecord.decode(evaluator.getSystemValue(OverrideRecord.KEY));
    if (getRank(offered) <= record.mergedRank()
        || OverrideRecord.decode(offered.get(OverrideRecord.KEY)).epoch() >= record.epoch()) {
      return;
    }

    SortedSet<Long> mergedVersions = new TreeSet<>(record.mergedVersions());
    offered.forEach(
        (key, value) -> {
          SystemValue current = evaluator.getSystemValue(key);
          if (isRecoverable(key) && (current == null || record.isInherited(current.version()))) {
            mergedVersions.add(recoverValue(evaluator, key, value));
          }
        });
    recoverGroups(evaluator, record, offered);
    mergedVersions.headSet(record.lastInheritedVersion() + 1).clear();
    evaluator.setSystemValue(
        OverrideRecord.KEY,
        new OverrideRecord(
                record.epoch(), getRank(offered), record.lastInheritedVersion(), mergedVersions)
            .encode());
  }

  /**
   * Adds the groups of {@code offered} that this history lacks. A delete since the override ends
   * that, because it leaves no record of its group's name.
   */
  private static void recoverGroups(
      Evaluator evaluator, OverrideRecord record, Map<String, SystemValue> offered) {
    SystemValue lastDelete = evaluator.getSystemValue(GroupKeys.DELETED_GENERATION);
    if (lastDelete != null && !record.isInherited(lastDelete.version())) {
      return;
    }

    offered.forEach(
        (key, state) -> {
          if (key.startsWith(GroupKeys.STATE_PREFIX) && evaluator.getSystemValue(key) == null) {
            evaluator.setSystemValue(key, state.bytes());
            String tokensKey =
                GroupKeys.START_TOKENS_PREFIX + key.substring(GroupKeys.STATE_PREFIX.length());
            SystemValue tokens = offered.get(tokensKey);
            if (tokens != null) {
              evaluator.setSystemValue(tokensKey, tokens.bytes());
            }
          }
        });
  }

  /**
   * Stores {@code value} of an earlier history, and returns the resulting version of {@code key}.
   */
  private static long recoverValue(Evaluator evaluator, String key, SystemValue value) {
    byte[] bytes =
        key.startsWith(MetadataKeys.EDGE_TTL_PREFIX)
            ? SuspendedTtls.suspendTtl(value.bytes())
            : value.bytes();
    SystemValue current = evaluator.getSystemValue(key);
    return current != null && Arrays.equals(current.bytes(), bytes)
        ? current.version()
        : evaluator.setSystemValue(key, bytes);
  }

  /** Returns a number that orders copies of the recoverable values: by epoch, then by version. */
  private static long getRank(Map<String, SystemValue> values) {
    return ((long) OverrideRecord.decode(values.get(OverrideRecord.KEY)).epoch()
            << MetadataSync.EPOCH_SHIFT)
        | values.entrySet().stream()
            .filter(entry -> isRanked(entry.getKey()))
            .mapToLong(entry -> entry.getValue().version())
            .max()
            .orElse(0);
  }

  /** A group's delete sets one of these keys too, so the rank never falls within an epoch. */
  private static boolean isRanked(String key) {
    return isRecoverable(key) || GroupKeys.isGroupKey(key);
  }

  private static boolean isRecoverable(String key) {
    return MetadataKeys.PREFIXES.stream().anyMatch(key::startsWith);
  }
}
