package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The property indexes of one store. They are derived from its rows and exist only in memory, so
 * they affect no snapshot, and they are current whenever its queue is empty. Only the store's owner
 * may use them. See journal/property-indexes.md.
 */
public final class PropertyIndexes {
  /**
   * One search of ranges visits at most this many blocks, which takes about as long as a slice of a
   * scan. A wider range has so many matches that a scan finds them as fast.
   */
  private static final int MAX_VISITED_BLOCK_COUNT = 2048;

  /** Counted for each visited vertex and each added entry, as by a schema's validation. */
  private static final int ROW_COST_BYTES = 64;

  private final GraphStore store;
  private final PropertyReader value = new PropertyReader();
  private final WireWriter oldKeyBuffer = new WireWriter(0);
  private final WireWriter newKeyBuffer = new WireWriter(0);
  private final Slice oldKey = new Slice();
  private final Slice newKey = new Slice();
  private final Slice oldProperties = new Slice();
  private final Slice changedLabel = new Slice();
  private Map<Slice, List<PropertyIndex>> indexesByLabel = Map.of();

  PropertyIndexes(GraphStore store) {
    this.store = store;
  }

  /**
   * Replaces the declarations. Existing indexes are kept, and new ones need {@link #extendIndexes}.
   * So do the dropped ones if another declaration ends, because its memory may suffice for them.
   */
  public void setDeclarations(Map<Slice, List<Slice>> propertiesByLabel) {
    List<PropertyIndex> removed = new ArrayList<>(streamIndexes().toList());
    Map<Slice, List<PropertyIndex>> declared = new HashMap<>();
    propertiesByLabel.forEach(
        (label, properties) -> {
          for (Slice property : properties) {
            PropertyIndex existing = findIndex(label, property);
            removed.remove(existing);
            declared
                .computeIfAbsent(label, _ -> new ArrayList<>())
                .add(existing == null ? new PropertyIndex(property) : existing);
          }
        });
    indexesByLabel = declared;
    removed.forEach(PropertyIndex::freeBlocks);
    if (!removed.isEmpty()) {
      streamIndexes().forEach(index -> index.isDropped = false);
    }
  }

  /** Returns whether every declared index covers all rows, or is dropped. */
  public boolean isComplete() {
    return streamIndexes().noneMatch(PropertyIndex::isBuilding);
  }

  /** Frees the largest unfinished index, or else the largest one. Its lookups then scan. */
  public void dropIndex() {
    streamIndexes()
        .filter(index -> !index.isDropped)
        .max(
            Comparator.comparing(PropertyIndex::isBuilding)
                .thenComparingLong(PropertyIndex::getMemoryBytes)
                .thenComparing(index -> index.property.toUtf8String()))
        .ifPresent(PropertyIndex::drop);
  }

  /** Returns the dropped indexes, each as its label, a dot and its property. */
  public List<String> listDroppedIndexes() {
    List<String> names = new ArrayList<>();
    indexesByLabel.forEach(
        (label, indexes) ->
            indexes.stream()
                .filter(index -> index.isDropped)
                .map(index -> label.toUtf8String() + "." + index.property.toUtf8String())
                .forEach(names::add));
    return names;
  }

  /** Returns the native memory of the indexes of all stores. Thread-safe. */
  public static long getProcessMemoryBytes() {
    return PropertyIndexBlocks.getAllocatedBytes();
  }

  public long getMemoryBytes() {
    return streamIndexes().mapToLong(PropertyIndex::getMemoryBytes).sum();
  }

  /**
   * Adds the next rows in scan order to the incomplete indexes.
   *
   * @return the work in bytes, which exceeds {@code maxCostBytes} by the rows of one hash at most
   */
  public int extendIndexes(int maxCostBytes) {
    long startHash =
        streamIndexes()
            .filter(PropertyIndex::isBuilding)
            .mapToLong(index -> index.builtHashLimit)
            .min()
            .orElse(PropertyIndex.COMPLETE_HASH_LIMIT);
    if (startHash == PropertyIndex.COMPLETE_HASH_LIMIT) {
      return 0;
    }
    store.applyQueue();
    int[] costBytes = {0};
    // A failure leaves entries above the limit, so it must fail the store.
    store.runUpdate(() -> costBytes[0] = addRows((int) startHash, maxCostBytes));
    return costBytes[0];
  }

  /** Returns whether the indexes of all {@code ranges} exist and are complete. */
  public boolean coversRanges(Slice label, List<PropertyKeyRange> ranges) {
    for (PropertyKeyRange range : ranges) {
      PropertyIndex index = findIndex(label, range.property());
      if (index == null || !index.isComplete()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Finds the next vertices whose values may be in the alternative with the fewest entries.
   *
   * @param alternatives each is a union of ranges
   * @param afterId only vertices with its hash or a higher one are candidates; empty selects all
   * @return null if no alternative is both covered and narrow
   */
  public @Nullable CandidateHashes findCandidates(
      Slice label, List<List<PropertyKeyRange>> alternatives, Slice afterId, int maxCount) {
    store.checkOpen();
    store.applyQueue();
    List<PropertyKeyRange> ranges =
        alternatives.stream()
            .filter(alternative -> coversRanges(label, alternative))
            .min(Comparator.comparingLong(alternative -> estimateEntryCount(label, alternative)))
            .orElse(null);
    if (ranges == null) {
      return null;
    }
    CandidateHashes candidates =
        new CandidateHashes(afterId.isEmpty() ? 0 : VertexIds.hash(afterId), maxCount);
    int remainingBlockCount = MAX_VISITED_BLOCK_COUNT;
    for (PropertyKeyRange range : ranges) {
      int blockCount =
          getIndex(label, range.property()).collectHashes(range, candidates, remainingBlockCount);
      if (blockCount < 0) {
        return null;
      }
      remainingBlockCount -= range.hasSingleKey() ? 0 : blockCount;
    }
    candidates.selectLowest();
    return candidates;
  }

  /**
   * Must precede the change of a row.
   *
   * @param oldRow has just found the row, or is null if there is none
   * @param newProperties the stored properties, which are empty for a deletion
   */
  void updateEntries(
      Slice vertex, int vertexHash, @Nullable RowFinder oldRow, Slice newProperties) {
    List<PropertyIndex> indexes =
        indexesByLabel.isEmpty()
            ? null
            : indexesByLabel.get(VertexIds.getLabel(vertex, changedLabel));
    if (indexes == null) {
      return;
    }
    if (oldRow != null) {
      oldRow.readProperties(store, oldProperties);
    } else {
      oldProperties.wrap(oldProperties.array(), 0, 0);
    }
    for (PropertyIndex index : indexes) {
      if (vertexHash >= index.builtHashLimit) {
        continue;
      }
      oldKey.wrap(writeKey(oldProperties, index.property, oldKeyBuffer));
      newKey.wrap(writeKey(newProperties, index.property, newKeyBuffer));
      if (oldKey.equals(newKey)) {
        continue;
      }
      if (!oldKey.isEmpty()) {
        index.removeEntry(oldKey, vertexHash);
      }
      if (!newKey.isEmpty()) {
        index.addEntry(newKey, vertexHash);
      }
    }
    releaseRow();
  }

  private int addRows(int startHash, int maxCostBytes) {
    VertexCursor cursor = new VertexCursor();
    cursor.openScanAtHash(store, startHash);
    int costBytes = 0;
    long endHash = PropertyIndex.COMPLETE_HASH_LIMIT;
    for (int previousHash = startHash; cursor.next(); previousHash = cursor.getScanHash()) {
      if (costBytes >= maxCostBytes && cursor.getScanHash() != previousHash) {
        endHash = cursor.getScanHash();
        break;
      }
      costBytes += ROW_COST_BYTES + addCurrentRow(cursor);
    }
    releaseRow();
    for (PropertyIndex index : streamIndexes().filter(PropertyIndex::isBuilding).toList()) {
      index.builtHashLimit = Math.max(index.builtHashLimit, endHash);
    }
    return costBytes;
  }

  /** A row can have a megabyte, which a store must not retain. */
  private void releaseRow() {
    value.release();
    oldProperties.release();
    changedLabel.release();
  }

  /** Returns the cost in bytes. */
  private int addCurrentRow(VertexCursor cursor) {
    List<PropertyIndex> indexes = indexesByLabel.get(cursor.label());
    if (indexes == null) {
      return 0;
    }
    Slice properties = cursor.readStoredProperties();
    int costBytes = properties.length();
    for (PropertyIndex index : indexes) {
      if (!index.isDropped
          && cursor.getScanHash() >= index.builtHashLimit
          && !newKey.wrap(writeKey(properties, index.property, newKeyBuffer)).isEmpty()) {
        index.addEntry(newKey, cursor.getScanHash());
        costBytes += ROW_COST_BYTES;
      }
    }
    return costBytes;
  }

  /** Replaces the content of {@code buffer} by the key, which is empty for an absent property. */
  private WireWriter writeKey(Slice stored, Slice property, WireWriter buffer) {
    buffer.clear();
    return PropertyCodec.findProperty(
            stored.array(), stored.offset(), stored.end(), property, store.propertyPrefixes, value)
        ? PropertyKeys.writeKey(value, buffer)
        : buffer;
  }

  private long estimateEntryCount(Slice label, List<PropertyKeyRange> ranges) {
    return ranges.stream()
        .mapToLong(range -> getIndex(label, range.property()).estimateEntryCount(range))
        .sum();
  }

  private PropertyIndex getIndex(Slice label, Slice property) {
    return Objects.requireNonNull(findIndex(label, property));
  }

  private @Nullable PropertyIndex findIndex(Slice label, Slice property) {
    for (PropertyIndex index : indexesByLabel.getOrDefault(label, List.of())) {
      if (index.property.equals(property)) {
        return index;
      }
    }
    return null;
  }

  private Stream<PropertyIndex> streamIndexes() {
    return indexesByLabel.values().stream().flatMap(List::stream);
  }
}
