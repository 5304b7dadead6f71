package io.raftgraph.server.security;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.Credential;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Renews a node's {@link CredentialLease} when a majority of all nodes, or the metadata group, has
 * the same credentials. A revocation is acknowledged only once both have it, so a node that has
 * missed it gets no further renewal. A node without a {@link CredentialWitness} counts in no
 * majority, not even its own: it may have refilled its cache from a node that missed a revocation.
 * Nor does a node that has failed to store its credentials, because a restart would lose them. Runs
 * on the control loop.
 *
 * <p>Majorities of two maps intersect only if the maps differ in at most one node. So the digest
 * also covers the last membership change, and a node is added or removed only once a majority has
 * confirmed the present set of nodes. No majority of an older map can then have one digest. The
 * metadata group records that confirmation, so it outlasts the majority and every restart.
 */
final class CredentialConfirmation {
  private static final int MEMBERSHIP_DIGEST_FEATURE_LEVEL = 2;
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long POLL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long CALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private final EngineLoop loop;
  private final MetadataStore metadata;
  private final Authenticator authenticator;
  private final CredentialWitness witness;

  /** By node, the start of the last poll that it has answered with a digest. */
  private final Map<Integer, Long> witnessTimesNs = new ConcurrentHashMap<>();

  /** 0 until the cache is loaded. */
  private long digest;

  /** The digest of the credentials that a restart would load. */
  private long durableDigest;

  private long majorityDigest;
  private long lastPollNs;
  private boolean isReadingMetadata;
  private boolean isRecordingNodes;
  private volatile List<Credential> majorityCredentials = List.of();

  CredentialConfirmation(
      EngineLoop loop,
      MetadataStore metadata,
      Authenticator authenticator,
      CredentialWitness witness) {
    this.witness = witness;
    this.loop = loop;
    this.metadata = metadata;
    this.authenticator = authenticator;
    lastPollNs = authenticator.getLease().getNowNs();
    loop.getCalls()
        .register(
            MessageType.GET_CREDENTIAL_DIGEST,
            (caller, _) ->
                caller
                    .reply()
                    .writeLong(
                        durableDigest == digest && digest != 0 && witness.tryRecordDigest(digest)
                            ? digest
                            : 0));
    if (authenticator.isEnabled()) {
      loop.scheduleRepeating(CHECK_INTERVAL_NS, this::confirmCredentials);
    }
  }

  /** Must run after the authenticator has received each change of the cache. */
  void updateDigest() {
    digest = computeCacheDigest(metadata);
    if (metadata.isDurable()) {
      durableDigest = digest;
    }
  }

  /** Returns whether a majority of the nodes has cached {@code credential}. Thread-safe. */
  boolean hasReachedMajority(Credential credential) {
    return !authenticator.isEnabled() || majorityCredentials.contains(credential);
  }

  /** See {@link MetadataStore#allowsNodeSetChange}. Runs on the loop that owns {@code cache}. */
  boolean allowsNodeSetChange(MetadataStore cache, long membershipVersion) {
    ClusterMap map = cache.getClusterMap();
    if (!authenticator.isEnabled() || map.getFeatureLevel() < MEMBERSHIP_DIGEST_FEATURE_LEVEL) {
      return true;
    }
    if (getMembershipVersion(cache) != membershipVersion) {
      return false;
    }
    SystemValue confirmed = cache.get(SystemKeys.CONFIRMED_NODES);
    if (confirmed == null
        || new WireReader(confirmed.bytes()).readLong() != RecoveryPlans.getPlanId(map)) {
      return hasLostMajority(map);
    }
    return Arrays.equals(confirmed.bytes(), encodeNodes(map));
  }

  private static byte[] encodeNodes(ClusterMap map) {
    WireWriter output = new WireWriter().writeLong(RecoveryPlans.getPlanId(map));
    map.getNodesList().stream().mapToInt(NodeInfo::getId).sorted().forEach(output::writeVarint);
    return output.toByteArray();
  }

  /** {@code previous} is the record that was cached with {@code map}, so no late call succeeds. */
  private void recordConfirmedNodes(ClusterMap map, @Nullable SystemValue previous) {
    byte[] nodes = encodeNodes(map);
    if (!isRecordingNodes
        && map.getFeatureLevel() >= MEMBERSHIP_DIGEST_FEATURE_LEVEL
        && (previous == null || !Arrays.equals(previous.bytes(), nodes))) {
      isRecordingNodes = true;
      metadata.compareAndSet(
          SystemKeys.CONFIRMED_NODES,
          previous == null ? 0 : previous.version(),
          nodes,
          () -> isRecordingNodes = false,
          // The next poll repeats the attempt.
          _ -> isRecordingNodes = false);
    }
  }

  /** Returns whether force-leader has kept no majority, so that the others may never answer. */
  private static boolean hasLostMajority(ClusterMap map) {
    List<Integer> members = RecoveryPlans.getPlan(map).getMembersList();
    long keptCount =
        map.getNodesList().stream().filter(node -> members.contains(node.getId())).count();
    return !members.isEmpty() && keptCount <= map.getNodesCount() / 2;
  }

  /** Returns whether {@code nodeId} has all revocations that it has confirmed. Thread-safe. */
  boolean isWitness(int nodeId) {
    Long timeNs = witnessTimesNs.get(nodeId);
    return !authenticator.isEnabled()
        || (timeNs != null && authenticator.getLease().getNowNs() - timeNs < CALL_TIMEOUT_NS);
  }

  /**
   * Returns whether each node answers before {@code deadlineNs} that it has the credentials in
   * {@code cache}. Runs and completes on {@code callerLoop}, which owns {@code cache}.
   */
  static CompletableFuture<Boolean> compareCaches(
      EngineLoop callerLoop, MetadataStore cache, long deadlineNs) {
    long expectedDigest = computeCacheDigest(cache);
    CompletableFuture<Boolean> allMatch = CompletableFuture.completedFuture(true);
    for (NodeInfo node : callerLoop.getTopology().getClusterMap().getNodesList()) {
      if (callerLoop.getNode().getPeerHealth().getState(node.getId()) == PeerHealth.State.DOWN) {
        return CompletableFuture.completedFuture(false);
      } else {
        CompletableFuture<Boolean> matches = new CompletableFuture<>();
        callerLoop
            .getCalls()
            .callNode(
                node.getId(),
                callerLoop.getTopology().getMetadataShard(),
                MessageType.GET_CREDENTIAL_DIGEST,
                deadlineNs,
                ShardCall.of(
                    _ -> {},
                    reply -> matches.complete(reply.readLong() == expectedDigest),
                    _ -> matches.complete(false)));
        allMatch = allMatch.thenCombine(matches, Boolean::logicalAnd);
      }
    }
    return allMatch;
  }

  private void confirmCredentials() {
    long nowNs = authenticator.getLease().getNowNs();
    if (digest == 0) {
      return;
    }
    if (digest != majorityDigest || nowNs - lastPollNs >= POLL_INTERVAL_NS) {
      lastPollNs = nowNs;
      pollNodes(nowNs);
    }
    if (authenticator.getLease().needsRenewal() && !isReadingMetadata) {
      readMetadata(nowNs);
    }
  }

  private void pollNodes(long startNs) {
    long polledDigest = digest;
    List<Credential> credentials = authenticator.getCredentials();
    ClusterMap map = metadata.getClusterMap();
    SystemValue confirmedNodes = metadata.get(SystemKeys.CONFIRMED_NODES);
    List<NodeInfo> nodes = map.getNodesList();
    AtomicInteger matchCount = new AtomicInteger();
    for (NodeInfo node : nodes) {
      loop.getCalls()
          .callNode(
              node.getId(),
              loop.getTopology().getMetadataShard(),
              MessageType.GET_CREDENTIAL_DIGEST,
              loop.getNowNs() + CALL_TIMEOUT_NS,
              ShardCall.of(
                  _ -> {},
                  reply -> {
                    long nodeDigest = reply.readLong();
                    witnessTimesNs.compute(
                        node.getId(), (_, _) -> nodeDigest == 0 ? null : startNs);
                    if (nodeDigest == polledDigest
                        && matchCount.incrementAndGet() > nodes.size() / 2) {
                      renewLease(startNs);
                      majorityDigest = polledDigest;
                      majorityCredentials = credentials;
                      recordConfirmedNodes(map, confirmedNodes);
                    }
                  },
                  _ -> {}));
    }
  }

  private void readMetadata(long startNs) {
    isReadingMetadata = true;
    SystemValueCalls.list(
        loop,
        loop.getTopology().getMetadataShard(),
        SystemKeys.CREDENTIAL_PREFIX,
        loop.getNowNs() + CALL_TIMEOUT_NS,
        values -> {
          isReadingMetadata = false;
          if (computeDigest(values) == computeDigest(metadata.list(SystemKeys.CREDENTIAL_PREFIX))) {
            renewLease(startNs);
          }
        },
        _ -> isReadingMetadata = false);
  }

  private void renewLease(long startNs) {
    authenticator.getLease().renewLease(startNs);
    witness.recordConfirmation();
  }

  /** Returns 0 if {@code cache} is not loaded. */
  static long computeCacheDigest(MetadataStore cache) {
    if (!cache.isLoaded()) {
      return 0;
    }
    long credentialDigest = computeDigest(cache.list(SystemKeys.CREDENTIAL_PREFIX));
    return cache.getClusterMap().getFeatureLevel() < MEMBERSHIP_DIGEST_FEATURE_LEVEL
        ? credentialDigest
        : Hashing.xxh3_64().hashLongLongToLong(credentialDigest, getMembershipVersion(cache)) | 1;
  }

  private static long getMembershipVersion(MetadataStore cache) {
    SystemValue lastChange = cache.get(SystemKeys.LAST_MEMBERSHIP_CHANGE);
    return lastChange == null ? 0 : lastChange.version();
  }

  private static long computeDigest(SortedMap<String, SystemValue> values) {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    values.values().forEach(value -> hash.putByteArray(value.bytes()));
    return hash.getAsLong() | 1;
  }
}
