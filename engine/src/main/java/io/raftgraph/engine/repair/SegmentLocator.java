package io.raftgraph.engine.repair;

import io.raftgraph.engine.membership.MembershipService;
import io.raftgraph.engine.retention.HistoryLosses;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Asks a replica's peers which of them hold an entry, and reports an entry that none holds as lost.
 * Owned by one loop.
 */
final class SegmentLocator {
  private static final int MAX_MISS_COUNT = 10;

  private final EngineLoop loop;
  private final HistoryLosses losses;
  private final Map<Integer, Misses> missesByShard = new HashMap<>();

  /**
   * The consecutive queries in which no member of one configuration had the entry {@code index}.
   */
  private record Misses(long index, long configurationIndex, int count) {}

  SegmentLocator(EngineLoop loop, HistoryLosses losses) {
    this.loop = loop;
    this.losses = losses;
  }

  void resetMisses(int shard) {
    missesByShard.remove(shard);
  }

  void queryPeers(Replica replica, long index, Consumer<List<Manifest>> onResult) {
    Receiver receiver = Receiver.of(replica);
    List<Integer> peers = receiver.selectPeers(replica.getRaft().configuration().members());
    // Learners need not answer. A rebuild turns dead voters into learners, whose removal waits
    // for the backfill.
    // To a replica that is cut off, all nodes look dead.
    boolean isConnected = replica.isCaughtUp(SegmentRestorer.MAX_CAUGHT_UP_LAG_MS);
    List<Integer> voters =
        receiver.selectPeers(replica.getRaft().configuration().voters()).stream()
            .filter(nodeId -> !(isConnected && isDeadAndDraining(nodeId)))
            .toList();
    ManifestQuery.start(
        receiver,
        peers,
        index,
        manifests -> {
          countMiss(
              replica,
              index,
              manifests.stream().map(Manifest::nodeId).toList().containsAll(voters)
                  && manifests.stream()
                      .allMatch(
                          manifest ->
                              manifest.segmentStarts().isEmpty()
                                  && !manifest.hasQuarantinedEntry()));
          onResult.accept(manifests);
        });
  }

  /**
   * The removal of such a voter waits for the backfill too. Silence alone gives up no entry,
   * because the node may return with the last copy.
   */
  private boolean isDeadAndDraining(int nodeId) {
    return loop.getNode().getPeerHealth().getUnansweredNs(nodeId)
            >= loop.getSettings().get(MembershipService.DEAD_NODE_TIMEOUT).toNanos()
        && loop.getTopology().isDraining(nodeId);
  }

  /** Gives up an entry that every peer has repeatedly answered that it lacks. */
  private void countMiss(Replica replica, long index, boolean isMissingEverywhere) {
    Misses previous = missesByShard.remove(replica.getShard());
    if (!isMissingEverywhere) {
      return;
    }
    long configurationIndex = replica.getRaft().configuration().index();
    int earlierCount =
        previous != null
                && previous.index() == index
                && previous.configurationIndex() == configurationIndex
            ? previous.count()
            : 0;
    Misses misses = new Misses(index, configurationIndex, earlierCount + 1);
    missesByShard.put(replica.getShard(), misses);
    if (misses.count() >= MAX_MISS_COUNT) {
      losses.reportLostEntry(replica, index);
    }
  }
}
