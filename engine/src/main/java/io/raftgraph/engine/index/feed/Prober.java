package io.raftgraph.engine.index.feed;

import io.raftgraph.engine.index.coverage.PartCoverage;
import io.raftgraph.engine.index.coverage.Rounds;
import io.raftgraph.engine.index.message.FeedProbe;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Messenger;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Sends the probes to all voters. A probe serves all shards of its node and all reads of this one,
 * and probes are a minimum interval apart, so their cost has a limit that does not depend on the
 * read rate. One loop sends them all, so that their reports return to one cache and do not contend
 * for the parts. Owned by that loop, except for {@link #wake}.
 */
final class Prober {
  /** Limits a node to 20,000 probes per second. Twice this applies to a busy one. */
  private static final long INTERVAL_PER_NODE_NS = TimeUnit.MICROSECONDS.toNanos(50);

  private static final long MIN_BUSY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(4);

  /**
   * A follower supplies a shard if it has answered a probe that was sent this much later than the
   * leader's last answered one.
   */
  private static final long LEADER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(5);

  /**
   * Asking followers only once a leader is late costs a second round trip. Above this round trip to
   * the leader, they always supply, which triples the bytes of the feed.
   */
  private static final long MAX_LEADER_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(8);

  private record Target(ProbedNode node, List<ShardPart> parts) {}

  private final EngineLoop loop;
  private final LiveIndex live;
  private final Rounds rounds;
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private final Runnable sendTask = this::sendProbes;
  private final FeedProbe probe = new FeedProbe();
  private List<Target> targets = List.of();
  private long votersVersion;

  Prober(EngineLoop loop, LiveIndex live, Rounds rounds) {
    this.loop = loop;
    this.live = live;
    this.rounds = rounds;
  }

  /** Must follow each rise of the requested round. Thread-safe. */
  void wake() {
    if (!isScheduled.get() && isScheduled.compareAndSet(false, true)) {
      loop.execute(sendTask);
    }
  }

  private void sendProbes() {
    if (votersVersion != live.getVotersVersion()) {
      votersVersion = live.getVotersVersion();
      targets = listTargets();
    }
    long requestedRound = rounds.getRequestedRound();
    int probeCount = 0;
    for (Target target : targets) {
      long round = target.node().beginProbe(rounds, loop.getNowNs());
      if (round > 0 && loop.getTopology().isConnected(target.node().nodeId)) {
        sendProbe(target, round);
        probeCount++;
      }
    }
    if (probeCount > 0) {
      live.getCounters().probes().increment(probeCount);
      loop.schedule(getIntervalNs(), sendTask);
      return;
    }
    // A node that was skipped gets its probe after a waiting read has requested another round.
    isScheduled.set(false);
    if (rounds.getRequestedRound() != requestedRound) {
      wake();
    }
  }

  private void sendProbe(Target target, long round) {
    int nodeId = target.node().nodeId;
    WireWriter output =
        loop.getMessenger().sendToLoop(nodeId, Messenger.ANY_LOOP, MessageType.INDEX_PROBE);
    live.createProbeHeader(round).writeTo(output);
    for (ShardPart part : target.parts()) {
      PartCoverage state = part.getState();
      if (state != null) {
        probe.shard = part.getShard();
        probe.needsEntries =
            isSupplier(target.node(), part.getLeaderNode())
                && !live.getSupplier(probe.shard).isFetchingBacklog();
        probe.needsRetransmission = part.getRetransmissions().takeRequest(nodeId, round);
        probe.appliedIndex = state.getPosition().index();
        probe.writeTo(output);
      }
    }
  }

  private boolean isSupplier(ProbedNode voter, int leaderNode) {
    if (leaderNode == voter.nodeId
        || leaderNode == Topology.NO_NODE
        || !loop.getTopology().isConnected(leaderNode)) {
      return true;
    }
    ProbedNode leader = live.getProbedNode(leaderNode);
    return leader.getRoundTripNs() > MAX_LEADER_ROUND_TRIP_NS
        || voter.getAnsweredRound() - leader.getAnsweredRound() > LEADER_TIMEOUT_NS;
  }

  private long getIntervalNs() {
    long intervalNs = INTERVAL_PER_NODE_NS * loop.getTopology().getClusterMap().getNodesCount();
    boolean isBusy = loop.getNode().getPlatform().isBusy();
    return Math.min(
        MAX_INTERVAL_NS, isBusy ? Math.max(MIN_BUSY_INTERVAL_NS, 2 * intervalNs) : intervalNs);
  }

  private List<Target> listTargets() {
    Map<Integer, Target> targetsByNode = new TreeMap<>();
    for (ShardPart part : live.getParts()) {
      PartCoverage state = part.getState();
      if (state == null) {
        continue;
      }
      for (int nodeId : state.getPosition().configuration().voters()) {
        targetsByNode
            .computeIfAbsent(nodeId, _ -> new Target(live.getProbedNode(nodeId), new ArrayList<>()))
            .parts()
            .add(part);
      }
    }
    return List.copyOf(targetsByNode.values());
  }
}
