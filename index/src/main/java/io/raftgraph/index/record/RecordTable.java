package io.raftgraph.index.record;

import static io.raftgraph.index.memory.PageTable.WORDS_PER_PAGE;
import static io.raftgraph.index.memory.References.NULL;
import static io.raftgraph.index.memory.References.TAG_BITS;
import static io.raftgraph.index.memory.References.TAG_MASK;

import io.raftgraph.index.memory.Epochs;
import io.raftgraph.index.memory.MemoryAccount;
import io.raftgraph.index.memory.ObjectArena;
import io.raftgraph.index.memory.PageTable;
import io.raftgraph.index.memory.References;
import io.raftgraph.index.memory.RetireQueue;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.IntConsumer;
import org.agrona.UnsafeApi;

/**
 * The versions of the {@link VertexRecords} of one part. Only its writer uses an instance; readers
 * call {@link #findRecord}.
 *
 * <p>Each vertex index has a head, which is NULL, a record, or a tagged version node. A node holds
 * a record, the version that wrote it, and the former head, which readers of older versions follow.
 * Once no such reader remains, the record replaces the node. So a vertex at rest pays nothing for
 * versioning. A head other than NULL owns a dictionary reference to its vertex.
 */
public final class RecordTable {
  // The words of a version node.
  private static final int VERSION_OFFSET = 0;
  private static final int RECORD_OFFSET = Long.BYTES;
  private static final int PREVIOUS_OFFSET = 2 * Long.BYTES;
  private static final int VERTEX_OFFSET = 3 * Long.BYTES;
  private static final int NODE_BYTES = 4 * Long.BYTES;

  // The tags of retired items. An untagged one is an object to free.
  private static final long NODE_TAG = 1;
  private static final long VERTEX_TAG = 2;

  private final ObjectArena arena;
  private final PageTable heads;
  private final RetireQueue retired;
  private final IntConsumer vertexReleaser;

  /** The version that is being written. Until version 1 is published, nothing has readers. */
  private long version = 1;

  /** Whether readers of the published version can reach unsealed retired items. */
  private boolean hasUnpublishedChanges;

  /** {@code vertexReleaser} removes a dictionary reference. */
  public RecordTable(int shard, MemoryAccount account, Epochs epochs, IntConsumer vertexReleaser) {
    arena = new ObjectArena(account);
    heads = new PageTable(account);
    retired = new RetireQueue(epochs, shard, this::reclaimItem);
    this.vertexReleaser = vertexReleaser;
  }

  /** Returns the record of the vertex {@code index} in {@code readVersion}, or NULL. */
  public static long findRecord(long[] headPages, int index, long readVersion) {
    long headAddress = findHeadAddress(headPages, index);
    return headAddress == 0
        ? NULL
        : resolveHead(UnsafeApi.getLongAcquire(null, headAddress), readVersion);
  }

  /** Returns the record that {@code newestHead} has in {@code readVersion}, or NULL. */
  static long resolveHead(long newestHead, long readVersion) {
    long head = newestHead;
    while (isNode(head)) {
      long node = References.getAddress(head);
      if (UnsafeApi.getLong(node + VERSION_OFFSET) <= readVersion) {
        return UnsafeApi.getLongAcquire(null, node + RECORD_OFFSET);
      }
      head = UnsafeApi.getLong(node + PREVIOUS_OFFSET);
    }
    return head;
  }

  public ObjectArena getArena() {
    return arena;
  }

  public long[] getHeadPages() {
    return heads.getPages();
  }

  /** Returns a bound on the indexes of all vertices with a record. */
  public int getIndexLimit() {
    return heads.getPages().length * WORDS_PER_PAGE;
  }

  public boolean hasHead(int index) {
    return readHead(index) != NULL;
  }

  public long getLatestRecord(int index) {
    return findRecord(heads.getPages(), index, Long.MAX_VALUE);
  }

  /**
   * Sets a section of the record of {@code vertex}, or removes it if {@code content} is empty.
   * Unless the vertex {@link #hasHead}, this takes over a reference to it from the caller.
   */
  public void putSection(int vertex, int index, int sectionId, WireWriter content) {
    long oldRecord = getLatestRecord(index);
    long record = VertexRecords.replaceSection(oldRecord, sectionId, content, arena);
    heads.ensurePageCount(index / WORDS_PER_PAGE + 1);
    long head = readHead(index);
    hasUnpublishedChanges = true;
    if (version == 1) {
      setHead(vertex, index, record);
      freeRecord(oldRecord);
    } else if (isNode(head) && readNodeWord(head, VERSION_OFFSET) == version) {
      UnsafeApi.putLong(References.getAddress(head) + RECORD_OFFSET, record);
      freeRecord(oldRecord);
    } else {
      addNode(vertex, index, record, head);
      retireObject(oldRecord);
    }
  }

  /**
   * Sets the first record of {@code vertex} in a part that was never published, and takes over a
   * reference to that vertex from the caller.
   */
  public void putFirstRecord(int vertex, int index, long record) {
    heads.ensurePageCount(index / WORDS_PER_PAGE + 1);
    hasUnpublishedChanges = true;
    setHead(vertex, index, record);
  }

  /** Replaces the latest record of a vertex by an equal one, for readers of all its versions. */
  public void relocateRecord(int index, long copy) {
    long head = readHead(index);
    retireObject(getLatestRecord(index));
    UnsafeApi.putLongRelease(
        null,
        isNode(head)
            ? References.getAddress(head) + RECORD_OFFSET
            : PageTable.getWordAddress(heads.getPages(), index),
        copy);
  }

  /** Frees an object of the arena, or NULL, once no reader can reach it. */
  public void retireObject(long reference) {
    if (reference != NULL) {
      retireItem(reference);
    }
  }

  /** Releases a removed half's reference to its neighbor once no reader can reach the half. */
  public void retireVertex(int vertex) {
    retireItem(((long) vertex << TAG_BITS) | VERTEX_TAG);
  }

  public long getUnpublishedVersion() {
    return version;
  }

  /** Called once no new reader uses a version before {@link #getUnpublishedVersion}. */
  public void startNextVersion() {
    version++;
    hasUnpublishedChanges = false;
    retired.sealItems();
  }

  public int getRetiredCount() {
    return retired.getItemCount();
  }

  /** Reclaims up to {@code maxCount} items that no reader can reach, and returns their number. */
  public int reclaimItems(int maxCount) {
    if (!hasUnpublishedChanges) {
      retired.sealItems();
    }
    return retired.reclaimItems(maxCount);
  }

  /** Frees up to {@code maxBlockCount} blocks of the arena, and returns whether all is freed. */
  public boolean freeMemory(int maxBlockCount) {
    heads.freePages();
    return arena.freeBlocks(maxBlockCount);
  }

  static boolean isNode(long head) {
    return (head & NODE_TAG) != 0;
  }

  /** Returns the address of a head, or 0 if {@code headPages} end before it. */
  private static long findHeadAddress(long[] headPages, int index) {
    return index / WORDS_PER_PAGE < headPages.length
        ? PageTable.getWordAddress(headPages, index)
        : 0;
  }

  private static long readNodeWord(long node, int offset) {
    return UnsafeApi.getLong(References.getAddress(node) + offset);
  }

  private long readHead(int index) {
    long headAddress = findHeadAddress(heads.getPages(), index);
    return headAddress == 0 ? NULL : UnsafeApi.getLong(headAddress);
  }

  private void setHead(int vertex, int index, long head) {
    UnsafeApi.putLongRelease(null, PageTable.getWordAddress(heads.getPages(), index), head);
    if (head == NULL) {
      vertexReleaser.accept(vertex);
    }
  }

  private void addNode(int vertex, int index, long record, long oldHead) {
    long node = arena.allocateObject(NODE_BYTES) | NODE_TAG;
    long address = References.getAddress(node);
    UnsafeApi.putLong(address + VERSION_OFFSET, version);
    UnsafeApi.putLong(address + RECORD_OFFSET, record);
    UnsafeApi.putLong(address + PREVIOUS_OFFSET, oldHead);
    UnsafeApi.putInt(address + VERTEX_OFFSET, vertex);
    UnsafeApi.putInt(address + VERTEX_OFFSET + Integer.BYTES, index);
    setHead(vertex, index, node);
    retired.addItem(node);
    if (isNode(oldHead)) {
      retired.addItem(oldHead & ~TAG_MASK);
    }
  }

  private void freeRecord(long record) {
    if (record != NULL) {
      arena.freeObject(record);
    }
  }

  private void retireItem(long item) {
    if (version == 1) {
      reclaimItem(item);
    } else {
      retired.addItem(item);
    }
  }

  private void reclaimItem(long item) {
    if ((item & TAG_MASK) == VERTEX_TAG) {
      vertexReleaser.accept((int) (item >>> TAG_BITS));
    } else if (isNode(item)) {
      unlinkNode(item);
    } else {
      arena.freeObject(item);
    }
  }

  /** All readers have at least the node's version. If it is not the head, it is already retired. */
  private void unlinkNode(long node) {
    long address = References.getAddress(node);
    int index = UnsafeApi.getInt(address + VERTEX_OFFSET + Integer.BYTES);
    if (readHead(index) == node) {
      setHead(UnsafeApi.getInt(address + VERTEX_OFFSET), index, readNodeWord(node, RECORD_OFFSET));
      retired.addItem(node & ~TAG_MASK);
    }
  }
}
