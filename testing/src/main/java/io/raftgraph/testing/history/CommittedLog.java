package io.raftgraph.testing.history;

import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.VertexId;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every change of every shard, indexed so that any past state of any element can be looked up. */
final class CommittedLog {
  private final List<List<Change>> changesByShard;
  private final Map<ElementId, NavigableMap<Long, Change>> timelines = new LinkedHashMap<>();
  private final Map<VertexId, Set<ElementId>> elementsByOwner = new HashMap<>();

  CommittedLog(List<List<Change>> changesByShard) {
    this.changesByShard = changesByShard;
    for (int shard = 0; shard < changesByShard.size(); shard++) {
      long sequence = 0;
      for (Change change : changesByShard.get(shard)) {
        ElementId element = ElementId.of(change);
        if (change.getSequence() != ++sequence || getShard(element) != shard) {
          throw new PromiseViolation("P4", "shard", shard, "sequence", sequence, "is", change);
        }
        timelines.computeIfAbsent(element, _ -> new TreeMap<>()).put(sequence, change);
        elementsByOwner.computeIfAbsent(element.owner(), _ -> new LinkedHashSet<>()).add(element);
      }
    }
  }

  int getShardCount() {
    return changesByShard.size();
  }

  int getShard(ElementId element) {
    return ShardRouting.getShard(element.owner(), getShardCount());
  }

  List<Change> getChanges(int shard) {
    return changesByShard.get(shard);
  }

  Set<ElementId> getElements() {
    return timelines.keySet();
  }

  /** Returns the vertex {@code owner} and its edge halves, as far as they ever existed. */
  Set<ElementId> getElementsOf(VertexId owner) {
    return elementsByOwner.getOrDefault(owner, Set.of());
  }

  /** Returns the changes of {@code element} by sequence. */
  NavigableMap<Long, Change> getTimeline(ElementId element) {
    return timelines.getOrDefault(element, Collections.emptyNavigableMap());
  }

  /** Returns the put that is in effect after {@code sequence}, or null if the element is absent. */
  @Nullable Change getState(ElementId element, long sequence) {
    Map.Entry<Long, Change> latest = getTimeline(element).floorEntry(sequence);
    return latest != null && latest.getValue().hasAfter() ? latest.getValue() : null;
  }
}
