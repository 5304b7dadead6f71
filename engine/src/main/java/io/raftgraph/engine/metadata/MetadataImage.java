package io.raftgraph.engine.metadata;

import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.SmallFiles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the metadata group's values. Immutable.
 *
 * @param version orders the images of a cluster; 0 before the node has heard from the metadata
 *     group
 */
public record MetadataImage(
    long version, ClusterMap clusterMap, NavigableMap<String, SystemValue> values) {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataImage.class);

  /** Two copies, because a node without one cannot start until it reaches a peer. */
  private static final List<String> PATHS = List.of("metadata", "metadata.copy");

  private static final int FORMAT_VERSION = 1;

  /** A node adds a recovery plan to its map without a new version. */
  private static final Comparator<MetadataImage> AGE_ORDER =
      Comparator.<MetadataImage>comparingInt(image -> image.clusterMap.getRecoveryPlansCount())
          .thenComparingLong(MetadataImage::version)
          .thenComparingLong(image -> image.clusterMap.getVersion());

  /** Returns the epoch of the metadata group in which {@code version} was assigned. */
  public static int getEpoch(long version) {
    return (int) (version >>> MetadataSync.EPOCH_SHIFT);
  }

  public static MetadataImage of(ClusterMap clusterMap) {
    return new MetadataImage(0, clusterMap, new TreeMap<>());
  }

  /**
   * Reads the newer copy of the image in the data directory, unless both are missing or damaged.
   * Blocks.
   *
   * @throws IllegalStateException if the directory belongs to another node or a later release
   */
  public static Optional<MetadataImage> load(FileSystem fileSystem, int nodeId) {
    List<MetadataImage> images = new ArrayList<>();
    for (String path : PATHS) {
      try {
        byte[] content = SmallFiles.read(fileSystem, path);
        if (content != null) {
          images.add(decode(new WireReader(content), nodeId));
        }
      } catch (CorruptFileException e) {
        LOG.warn("Ignoring a damaged metadata file: {}", e.getMessage());
      }
    }
    return images.stream().max(AGE_ORDER);
  }

  /** Durably replaces the image in the data directory. Blocks. */
  public void store(FileSystem fileSystem, int nodeId) {
    WireWriter output =
        new WireWriter()
            .writeByte(FORMAT_VERSION)
            .writeVarint(nodeId)
            .writeLong(version)
            .writeMessage(clusterMap);
    SystemValueCalls.writeValues(values, output);
    PATHS.forEach(path -> SmallFiles.write(fileSystem, path, output.toByteArray()));
  }

  /**
   * Returns the newer of the map that {@code value} holds and {@code cachedMap}, with the recovery
   * plans of the latter.
   */
  public static ClusterMap decodeMap(@Nullable SystemValue value, ClusterMap cachedMap) {
    ClusterMap map =
        value == null ? cachedMap : new WireReader(value.bytes()).readMessage(ClusterMap.parser());
    return map.getVersion() < cachedMap.getVersion()
        ? cachedMap
        : RecoveryPlans.applyPlans(map, cachedMap.getRecoveryPlansList());
  }

  private static MetadataImage decode(WireReader input, int nodeId) {
    int formatVersion = input.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalStateException(
          "the data directory has format version "
              + formatVersion
              + ", which needs a later release");
    }
    int ownerId = input.readVarint32();
    if (ownerId != nodeId) {
      throw new IllegalStateException(
          "the data directory belongs to node " + ownerId + ", but this node's id is " + nodeId);
    }
    return new MetadataImage(
        input.readLong(),
        input.readMessage(ClusterMap.parser()),
        SystemValueCalls.readValues(input));
  }
}
