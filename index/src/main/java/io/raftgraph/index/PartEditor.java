package io.raftgraph.index;

import static io.raftgraph.index.dictionary.VertexDictionary.NO_VERTEX;
import static java.util.Objects.requireNonNull;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.KeyCodec;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.index.dictionary.DictionaryCursor;
import io.raftgraph.index.dictionary.VertexDictionary;
import io.raftgraph.index.dictionary.VertexLookups;
import io.raftgraph.index.list.EdgeBuffer;
import io.raftgraph.index.list.IdentityTable;
import io.raftgraph.index.list.ListCursor;
import io.raftgraph.index.list.ListEditor;
import io.raftgraph.index.list.ListFormat;
import io.raftgraph.index.memory.Epochs;
import io.raftgraph.index.record.OmittedEdges;
import io.raftgraph.index.record.StoredProperties;
import io.raftgraph.index.record.VertexRecords;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The buffers and steps with which one thread changes any part of an index, between {@link
 * #beginEdit} and {@link #close}. An entry has few changes, so buffers per part would be out of the
 * processor's cache at each use.
 */
final class PartEditor implements AutoCloseable {
  /** A list gets identities at this degree at the latest, which bounds the pause to add them. */
  private static final int MAX_DEGREE_WITHOUT_IDENTITIES = 16_384;

  private static final int IDENTITY_BATCH_SIZE = 64;

  final IndexLayout layout;
  final DictionaryCursor ids;
  final VertexLookups lookups;
  final ListCursor cursor = new ListCursor();
  final EdgeBuffer inserted = new EdgeBuffer();
  final ListEditor lists =
      new ListEditor(
          () -> getPart().records.getArena(), node -> getPart().records.retireObject(node));

  /** The content for {@link #putSection}. */
  final WireWriter section = new WireWriter();

  private final Epochs.Guard guard;
  private final VertexDictionary dictionary;
  private final ChangeApplier applier;
  private final PropertyReader properties = new PropertyReader();
  private final Slice vertexLabel = new Slice();

  /** Null between edits, so that a thread keeps no closed index reachable. */
  private @Nullable PartStorage part;

  PartEditor(TraversalIndex index) {
    layout = index.getLayout();
    guard = index.epochs.createGuard(Epochs.DICTIONARY_SCOPE);
    dictionary = index.dictionary;
    ids = new DictionaryCursor(dictionary);
    lookups = new VertexLookups(dictionary);
    applier = new ChangeApplier(this, cursor);
  }

  /** Edits do not nest. */
  PartEditor beginEdit(PartStorage editedPart) {
    part = editedPart;
    guard.enter();
    return this;
  }

  @Override
  public void close() {
    guard.exit();
    part = null;
  }

  PartStorage getPart() {
    return requireNonNull(part);
  }

  void applyChange(ChangeView change) {
    applier.applyChange(change);
  }

  /** Makes a vertex of this shard the first and only one of {@link #lookups}. */
  void setOwner(Slice owner, boolean mayBeAcquired) {
    lookups.clear().addEncodedId(owner, mayBeAcquired);
    if (lookups.getShard(0) != getPart().shard) {
      throw new IllegalArgumentException(
          "a vertex of shard %d was given to the part of shard %d"
              .formatted(lookups.getShard(0), getPart().shard));
    }
  }

  /** Returns the id of the owner if it has a head in this part, or {@code NO_VERTEX}. */
  int findOwner() {
    int vertex = lookups.findVertex(0);
    return vertex != NO_VERTEX && getPart().records.hasHead(dictionary.getIndex(vertex))
        ? vertex
        : NO_VERTEX;
  }

  /** Returns the id of the owner, for which the caller then puts a non-empty section. */
  int acquireOwner() {
    int vertex = findOwner();
    return vertex == NO_VERTEX ? lookups.acquireVertex(0) : vertex;
  }

  /** Returns the address of the latest content of a section, or 0. */
  long findSection(int vertex, int sectionId) {
    return VertexRecords.findSection(
        getPart().records.getLatestRecord(dictionary.getIndex(vertex)), sectionId);
  }

  void putSection(int vertex, int sectionId) {
    getPart().records.putSection(vertex, dictionary.getIndex(vertex), sectionId, section);
  }

  /** Reads what the latest content of a list omits into {@code result}. */
  void readOmissions(int vertex, int listSectionId, OmittedEdges result) {
    result.readEntry(getPart().records.getLatestRecord(dictionary.getIndex(vertex)), listSectionId);
  }

  /** Overwrites {@link #section}. */
  void putOmissions(int vertex, int listSectionId, OmittedEdges omitted) {
    long record = getPart().records.getLatestRecord(dictionary.getIndex(vertex));
    omitted.writeSection(record, listSectionId, section.clear());
    putSection(vertex, VertexRecords.OMISSIONS_SECTION);
  }

  /** Like {@link #putSection}, for a list. */
  void putList(int vertex, int sectionId) {
    putSection(vertex, sectionId);
    long list = findSection(vertex, sectionId);
    if (ListFormat.getDegree(list) > MAX_DEGREE_WITHOUT_IDENTITIES) {
      ensureIdentities(vertex, sectionId, list);
    }
  }

  /** Adds the edges of the tree {@code list} to the identity table, unless it has them. */
  void ensureIdentities(int vertex, int sectionId, long list) {
    if (ListFormat.hasIdentities(list)) {
      return;
    }
    ListFormat.markIdentities(list);
    cursor.open(list, VertexRecords.getColumnCount(VertexRecords.getListLabel(layout, sectionId)));
    long[] hashes = new long[IDENTITY_BATCH_SIZE];
    long[] timestampsMs = new long[IDENTITY_BATCH_SIZE];
    for (int start = 0; start < cursor.getDegree(); start += IDENTITY_BATCH_SIZE) {
      int count = Math.min(IDENTITY_BATCH_SIZE, cursor.getDegree() - start);
      for (int index = 0; index < count; index++) {
        cursor.moveTo(start + index);
        hashes[index] = hashIdentity(vertex, sectionId, cursor.getNeighbor(), cursor.getKey());
        timestampsMs[index] = cursor.getTimestampMs();
      }
      getPart().identities.addEntries(hashes, timestampsMs, count);
    }
  }

  static long hashIdentity(int vertex, int sectionId, int neighbor, Slice key) {
    return IdentityTable.hashIdentity(((long) vertex << Byte.SIZE) | sectionId, neighbor, key);
  }

  /** Stores a row, unless the layout lacks its label. */
  void putVertex(Slice id, long version, Slice encodedProperties) {
    IndexedLabel label = layout.findVertexLabel(VertexIds.getLabel(id, vertexLabel));
    if (label != null) {
      section.clear().writeByte(label.getOrdinal()).writeVarint(version);
      StoredProperties.encodeProperties(label, properties.wrap(encodedProperties), null, section);
      setOwner(id, true);
      int vertex = acquireOwner();
      getPart().rowCount += findSection(vertex, VertexRecords.ROW_SECTION) == 0 ? 1 : 0;
      putSection(vertex, VertexRecords.ROW_SECTION);
    }
  }

  /**
   * Appends an edge, but for its neighbor. Its tail is its key, its version if whole, and entries.
   */
  void encodeEdge(
      IndexedLabel label,
      Slice key,
      long timestampMs,
      long version,
      Slice encodedProperties,
      EdgeBuffer edges) {
    WireWriter tail = edges.beginEdge(timestampMs);
    KeyCodec.encodeKey(key, tail);
    if (label.isWhole()) {
      tail.writeVarint(version);
    }
    StoredProperties.encodeProperties(label, properties.wrap(encodedProperties), edges, tail);
    edges.endEdge();
  }

  /** Zeroes the copies of keys and values that this editor holds. */
  void clearBuffers() {
    inserted.clearBuffers();
    lists.clearBuffers();
    ids.clearBuffers();
    lookups.clearBuffers();
    cursor.clearBuffers();
    Arrays.fill(section.array(), (byte) 0);
  }
}
