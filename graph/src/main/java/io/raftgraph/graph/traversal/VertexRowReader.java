package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.OffHeapCache;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Runs {@link GetVertexOperator} on cached rows. A row serves every filter and projection. Not
 * thread-safe.
 *
 * <pre>
 * row = id of the StoreCache, version, delimited vertex, delimited PropertyMap, padding, ROW_TRAILER:i32
 * </pre>
 */
final class VertexRowReader implements VertexRow {
  /** A lookup copies the whole row, so the store is faster for one property of a larger row. */
  private static final int MAX_STORED_PROPERTY_BYTES = 256;

  private static final int ITEM_COST = 2;

  private final GetVertexOperator operator;
  private final OffHeapCache cache;
  private final OffHeapCache.Writer cacheWriter;
  private final StoredVertexRow storedRow = new StoredVertexRow();
  private final WireWriter entry = new WireWriter();
  private final Slice id = new Slice();
  private final Slice properties = new Slice();
  private int versionOffset;

  VertexRowReader(GetVertexOperator operator, OffHeapCache cache, OffHeapCache.Writer cacheWriter) {
    this.operator = operator;
    this.cache = cache;
    this.cacheWriter = cacheWriter;
  }

  int readCachedItem(StoreCache rows, Slice vertex, long vertexHash, WireWriter output) {
    if (!cache.appendEntry(StoreCache.hashRow(vertexHash), entry.clear())) {
      return -1;
    }
    byte[] bytes = entry.array();
    if (ShortRanges.getInt(bytes, entry.size() - Integer.BYTES) != StoreCache.ROW_TRAILER
        || Varints.readLong(bytes, 0) != rows.id) {
      return -1;
    }
    versionOffset = Varints.skip(bytes, 0);
    if (!Varints.wrapDelimited(bytes, Varints.skip(bytes, versionOffset), id).equals(vertex)) {
      return -1;
    }
    Varints.wrapDelimited(bytes, id.end(), properties);
    writeItem(this, output);
    return ITEM_COST;
  }

  int loadItem(StoreCache rows, Slice vertex, long vertexHash, WireWriter output) {
    storedRow.cursor.find(rows.store, vertex);
    if (storedRow.cursor.getStoredPropertyBytes() <= MAX_STORED_PROPERTY_BYTES) {
      vertex.writeDelimited(entry.clear().writeVarint(rows.id).writeVarint(storedRow.version()));
      storedRow.cursor.properties().writeDelimited(entry);
      rows.putEntry(cacheWriter, StoreCache.hashRow(vertexHash), entry, StoreCache.ROW_TRAILER);
    }
    writeItem(storedRow, output);
    return LocalRead.ITEM_COST + storedRow.getSearchCost();
  }

  @Override
  public long version() {
    return Varints.readLong(entry.array(), versionOffset);
  }

  @Override
  public int getStoredPropertyBytes() {
    return properties.length();
  }

  @Override
  public Slice properties() {
    return properties;
  }

  @Override
  public boolean findProperty(Slice name, PropertyReader reader) {
    return reader.wrap(properties).find(name);
  }

  @Override
  public void writeProperties(Projection projection, WireWriter output) {
    projection.writeSelected(properties, output);
  }

  private void writeItem(VertexRow row, WireWriter output) {
    int recordOffset = LocalRead.beginItem(output);
    operator.writeRow(row, output);
    LocalRead.endItem(recordOffset, 0, output);
  }
}
