package io.raftgraph.engine.index;

import io.raftgraph.engine.index.feed.LiveIndex;
import io.raftgraph.index.IndexReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** One loop's readers of a {@link LiveIndex}. Holds that loop's reference to the index. */
final class ReaderPool {
  private final LiveIndex live;
  private final List<IndexReader> readers = new ArrayList<>();
  private final ArrayDeque<IndexReader> idleReaders = new ArrayDeque<>();

  ReaderPool(LiveIndex live) {
    this.live = live;
  }

  IndexReader acquireReader() {
    IndexReader reader = idleReaders.pollLast();
    if (reader == null) {
      reader = live.getIndex().createReader();
      readers.add(reader);
    }
    reader.begin();
    return reader;
  }

  boolean containsReader(IndexReader reader) {
    return readers.contains(reader);
  }

  void releaseReader(IndexReader reader) {
    reader.end();
    idleReaders.add(reader);
  }

  /** Releases the index, unless a reader is in use. Returns whether it did. */
  boolean tryClose() {
    if (idleReaders.size() < readers.size()) {
      return false;
    }
    closeReaders();
    live.release();
    return true;
  }

  void closeReaders() {
    readers.forEach(IndexReader::close);
  }
}
