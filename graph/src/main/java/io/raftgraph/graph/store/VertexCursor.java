package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor that looks up or scans vertices. The scan order depends only on the ids, so a
 * scan can resume on any replica. Accessors always show the current state of the view. Returned
 * slices are valid until the cursor moves. Not thread-safe.
 */
public final class VertexCursor implements SizedPropertySource {
  private final VertexScanner scanner = new VertexScanner();
  private final VertexHeader header = new VertexHeader();
  private final RowFinder row = new RowFinder();
  private final WireWriter idBuffer = new WireWriter(32);
  private final WireWriter storedBuffer = new WireWriter();
  private final WireWriter propertiesBuffer = new WireWriter();
  private final Slice id = new Slice();
  private final Slice label = new Slice();
  private final Slice storedProperties = new Slice();
  private final Slice properties = new Slice();
  private GraphView view = Snapshot.EMPTY;
  private long modificationCount;
  private int hash = VertexScanner.BEFORE_FIRST;
  private long version;
  private boolean hasStoredProperties;

  /** Moves to {@code vertex}, and returns whether its row exists. It may have edges even if not. */
  public boolean find(GraphView source, Slice vertex) {
    moveTo(source, vertex, VertexIds.hash(vertex));
    loadRow();
    return version != 0;
  }

  /** Starts a scan after {@code afterId}, which need not exist, or at the start if it is null. */
  public VertexCursor openScan(GraphView source, @Nullable Slice afterId) {
    if (afterId == null) {
      moveTo(source, id, VertexScanner.BEFORE_FIRST);
    } else {
      moveTo(source, afterId, VertexIds.hash(afterId));
    }
    return this;
  }

  /**
   * Starts a scan before the first vertex whose {@link #getScanHash} is at least {@code minHash}.
   */
  public VertexCursor openScanAtHash(GraphView source, int minHash) {
    moveTo(source, id.wrap(idBuffer.clear()), minHash);
    return this;
  }

  /**
   * Moves to the next id that any layer mentions. Its row may not {@link #exists exist}; skipping
   * is left to the caller, so that each call does bounded work.
   */
  public boolean next() {
    view.checkOpen();
    view.applyQueue();
    if (!scanner.findSuccessor(view.deltas, view.getSnapshot(), hash, id)) {
      return false;
    }
    moveTo(view, scanner.id, scanner.hash);
    return true;
  }

  public Slice id() {
    return id;
  }

  /** Returns the hash that determines the position of {@link #id} in a scan. */
  public int getScanHash() {
    return hash;
  }

  public Slice label() {
    return VertexIds.getLabel(id, label);
  }

  public boolean exists() {
    return version() != 0;
  }

  /** Returns the version of the row, or 0 if it does not exist. */
  public long version() {
    if (modificationCount != view.modificationCount) {
      loadRow();
    }
    return version;
  }

  /** Returns the encoded {@code PropertyMap}, which is empty if the row does not exist. */
  @Override
  public Slice properties() {
    writeProperties(null, propertiesBuffer.clear());
    return properties.wrap(propertiesBuffer);
  }

  void clearUsedPropertyIds(BitSet ids) {
    Slice stored = readStoredProperties();
    PropertyCodec.clearUsedIds(
        stored.array(), stored.offset(), stored.end(), view.propertyPrefixes, ids);
  }

  /** Appends the properties that {@code nameFilter} accepts, or all, as a {@code PropertyMap}. */
  public void writeProperties(@Nullable Predicate<Slice> nameFilter, WireWriter output) {
    Slice stored = readStoredProperties();
    PropertyCodec.expand(
        stored.array(), stored.offset(), stored.end(), view.propertyPrefixes, nameFilter, output);
  }

  @Override
  public boolean findProperty(Slice name, PropertyReader reader) {
    Slice stored = readStoredProperties();
    return PropertyCodec.findProperty(
        stored.array(), stored.offset(), stored.end(), name, view.propertyPrefixes, reader);
  }

  @Override
  public int getStoredPropertyBytes() {
    return readStoredProperties().length();
  }

  /** Returns the non-empty edge lists, sorted by direction and then by the label's bytes. */
  public List<EdgeList> edgeLists() {
    SortedMap<Slice, Long> degrees = getDegreeChanges();
    if (header.find(view.getSnapshot(), id, hash)) {
      header.rewindLists();
      while (header.nextList()) {
        degrees.merge(header.listKey.copy(), (long) header.recordCount, Long::sum);
      }
    }
    List<EdgeList> lists = new ArrayList<>(degrees.size());
    degrees.forEach(
        (listKey, degree) -> {
          if (degree > 0) {
            Slice listLabel = ListId.getLabel(listKey, view.labels, new Slice());
            lists.add(new EdgeList(ListId.getDirection(listKey), listLabel, degree));
          }
        });
    lists.sort(EdgeList.ORDER);
    return lists;
  }

  /** Returns, by list key, the net change of degree of each list that a delta mentions. */
  SortedMap<Slice, Long> getDegreeChanges() {
    checkPositioned();
    view.applyQueueFor(hash, true);
    SortedMap<Slice, Long> changes = new TreeMap<>();
    for (Delta delta : view.deltas) {
      delta.addDegreeChanges(id, hash, storedBuffer, changes);
    }
    return changes;
  }

  Slice readStoredProperties() {
    if (!exists()) {
      return storedProperties.wrap(storedBuffer.clear());
    }
    if (!hasStoredProperties) {
      row.readProperties(view, storedProperties);
      hasStoredProperties = true;
    }
    return storedProperties;
  }

  private void moveTo(GraphView source, Slice vertex, int vertexHash) {
    view = source;
    hash = vertexHash;
    vertex.writeTo(idBuffer.clear());
    id.wrap(idBuffer);
    modificationCount = -1;
  }

  private void loadRow() {
    checkPositioned();
    view.applyQueueFor(hash, false);
    modificationCount = view.modificationCount;
    hasStoredProperties = false;
    version = row.findVersion(view, id, hash);
  }

  private void checkPositioned() {
    view.checkOpen();
    if (hash == VertexScanner.BEFORE_FIRST) {
      throw new IllegalStateException("the cursor is before the first vertex");
    }
  }
}
