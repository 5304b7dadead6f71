package io.raftgraph.graph.state;

import static java.util.Objects.requireNonNull;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.state.MirrorLink.OutboxPosition;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Indexes the edge deletes of one outbox on demand, and decodes each mirror at most once. */
public final class UnsavedDeletes {
  private record Delete(Slice source, String label, long timestampMs, long version) {}

  /** Not a valid label. Indexes a source's deletes of all labels. */
  private static final String ANY_LABEL = "";

  private final MirrorLink link;
  private final ArrayDeque<Delete> deletes = new ArrayDeque<>();

  /** The version of the last delete, by source, label and timestamp. */
  private final Map<Slice, Map<String, NavigableMap<Long, Long>>> versions = new HashMap<>();

  private OutboxPosition indexed;

  public UnsavedDeletes(MirrorLink link) {
    this.link = link;
    indexed = link.getHead();
  }

  /** Returns whether {@code selector} matches an edge whose delete the target has yet to save. */
  public boolean containsSelected(DeleteEdges selector) {
    if (selector.getDirection() == DeleteEdges.Direction.IN) {
      return false;
    }
    indexNewMirrors();
    var byLabel = versions.get(Slice.of(selector.getVertex().toByteArray()));
    if (byLabel == null) {
      return false;
    }
    Collection<String> labels =
        selector.getLabelsCount() == 0 ? List.of(ANY_LABEL) : selector.getLabelsList();
    return labels.stream()
        .filter(byLabel::containsKey)
        .map(
            label ->
                requireNonNull(byLabel.get(label))
                    .ceilingKey(SelectedEdgeCursor.getFromMs(selector)))
        .anyMatch(timeMs -> timeMs != null && SelectedEdgeCursor.selectsTime(selector, timeMs));
  }

  /** Forgets the deletes through {@code saved}. Must precede the trim of the outbox. */
  public void removeThrough(OutboxPosition saved) {
    if (indexed.version() < saved.version()) {
      indexed = saved;
    }
    while (!deletes.isEmpty() && deletes.getFirst().version() <= saved.version()) {
      Delete delete = deletes.removeFirst();
      var byLabel = requireNonNull(versions.get(delete.source()));
      var byTime = requireNonNull(byLabel.get(delete.label()));
      byTime.remove(delete.timestampMs(), delete.version());
      if (byTime.isEmpty()) {
        byLabel.remove(delete.label());
      }
      if (byLabel.isEmpty()) {
        versions.remove(delete.source());
      }
    }
  }

  private void indexNewMirrors() {
    if (indexed.version() >= link.getTailVersion()) {
      return;
    }
    OutboxPosition start = indexed;
    indexed = link.advancePosition(start, Long.MAX_VALUE, Long.MAX_VALUE);
    WireWriter mirrors = new WireWriter();
    link.writeMirrors(start, indexed, mirrors);
    WireReader input = new WireReader(mirrors.array(), 0, mirrors.size());
    ChangeView change = new ChangeView();
    while (input.hasRemaining()) {
      long version = input.readVarint();
      if (!change.decode(new Slice().readDelimited(input)).isPut()) {
        Slice source = change.source.copy();
        addDelete(new Delete(source, change.label.toUtf8String(), change.timestampMs, version));
        addDelete(new Delete(source, ANY_LABEL, change.timestampMs, version));
      }
    }
  }

  private void addDelete(Delete delete) {
    deletes.add(delete);
    versions
        .computeIfAbsent(delete.source(), _ -> new HashMap<>())
        .computeIfAbsent(delete.label(), _ -> new TreeMap<>())
        .put(delete.timestampMs(), delete.version());
  }
}
