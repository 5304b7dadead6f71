package io.raftgraph.engine.metadata;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One loop's access to the metadata group's values. Reads use the node's cache, which works without
 * that group and may lag.
 */
public final class MetadataStore {
  private static final long WRITE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  private final EngineLoop loop;
  private final List<Runnable> listeners = new ArrayList<>();
  private MetadataImage image;
  private boolean isDurable = true;
  private Map<String, byte[]> configuredValues = Map.of();
  private IntPredicate credentialWitnesses = _ -> true;
  private LongPredicate nodeSetChangeCondition = _ -> true;

  MetadataStore(EngineLoop loop, MetadataImage image) {
    this.loop = loop;
    this.image = image;
  }

  public @Nullable SystemValue get(String key) {
    return image.values().get(key);
  }

  public SortedMap<String, SystemValue> list(String prefix) {
    SortedMap<String, SystemValue> matches = new TreeMap<>();
    image.values().tailMap(prefix).entrySet().stream()
        .takeWhile(entry -> entry.getKey().startsWith(prefix))
        .forEach(entry -> matches.put(entry.getKey(), entry.getValue()));
    return matches;
  }

  /** Returns the map that is stored together with the cached values. */
  public ClusterMap getClusterMap() {
    return image.clusterMap();
  }

  /** Returns false until a new or wiped node has received the values for the first time. */
  public boolean isLoaded() {
    return image.version() > 0;
  }

  /** Returns false after a failure to store the cache, which a restart would then roll back. */
  public boolean isDurable() {
    return isDurable;
  }

  /** Returns the {@link MetadataImage#version} of the cache. */
  public long getVersion() {
    return image.version();
  }

  /**
   * Sets the values that the node's configuration supplies unless they are stored, for a rebuild.
   */
  public void setConfiguredValues(Map<String, byte[]> values) {
    configuredValues = values;
  }

  public Map<String, byte[]> getConfiguredValues() {
    return configuredValues;
  }

  public void setCredentialWitnesses(IntPredicate credentialWitnesses) {
    this.credentialWitnesses = credentialWitnesses;
  }

  /** Selects the nodes that provably still have each revocation that they have confirmed. */
  public IntPredicate getCredentialWitnesses() {
    return credentialWitnesses;
  }

  public void setNodeSetChangeCondition(LongPredicate nodeSetChangeCondition) {
    this.nodeSetChangeCondition = nodeSetChangeCondition;
  }

  /**
   * Returns whether a node may be added or removed after the membership change with {@code
   * membershipVersion}, without making the confirmation of credentials unsafe.
   */
  public boolean allowsNodeSetChange(long membershipVersion) {
    return nodeSetChangeCondition.test(membershipVersion);
  }

  /** Runs {@code listener} on this loop after each change of the cache or of {@link #isDurable}. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /**
   * See {@link SystemValueCalls#compareAndSet}. The cache may show the value only after {@code
   * onCommitted} ran.
   */
  public void compareAndSet(
      String key,
      long expectedVersion,
      byte @Nullable [] value,
      Runnable onCommitted,
      Consumer<ErrorDetail> onFailure) {
    SystemValueCalls.compareAndSet(
        loop,
        loop.getTopology().getMetadataShard(),
        key,
        expectedVersion,
        value,
        loop.getNowNs() + WRITE_TIMEOUT_NS,
        onCommitted,
        onFailure);
  }

  void update(MetadataImage newImage, boolean isDurable) {
    this.isDurable = isDurable;
    image = newImage;
    loop.getTopology().updateMap(newImage.clusterMap());
    listeners.forEach(Runnable::run);
  }
}
