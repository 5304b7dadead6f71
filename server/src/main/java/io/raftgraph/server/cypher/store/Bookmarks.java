package io.raftgraph.server.cypher.store;

import io.raftgraph.protocol.Bookmark;
import io.raftgraph.protocol.RaftGraphException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bookmarks that a transaction has received, and those of its own writes. */
final class Bookmarks {
  private @Nullable Bookmark merged;
  private @Nullable String mergedText = "";
  private boolean haveOneHistory = true;

  Bookmarks(List<String> received) {
    try {
      received.stream().filter(text -> !text.isEmpty()).forEach(this::add);
    } catch (RaftGraphException e) {
      throw NativeErrors.convertError(e.getDetail());
    }
  }

  void add(String text) {
    Bookmark bookmark = Bookmark.decode(text);
    haveOneHistory &= merged == null || merged.historyId() == bookmark.historyId();
    mergedText = merged == null ? text : null;
    merged = merged == null ? bookmark : merged.mergeWith(bookmark);
  }

  /** Returns false if some are from before a restore or a recovery, and others from after it. */
  boolean haveOneHistory() {
    return haveOneHistory;
  }

  /** Returns the empty string if there is none. */
  String getMerged() {
    if (mergedText == null) {
      mergedText = merged == null ? "" : merged.encode();
    }
    return mergedText;
  }
}
