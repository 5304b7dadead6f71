package io.raftgraph.raft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replica that stops cleanly while another voter has failed prove its disk current without
 * that voter, also after a reboot. See journal/clean-stop.md.
 *
 * <p>Its {@link StopRecord} names the remaining voters as holders. No later incarnation counts
 * toward a majority before the holders have heard from it, whatever disk it has. So if they have
 * heard of none between the record's and this one, nothing was promised since the record.
 */
final class CleanStops {
  private static final class Peer {
    /** Keeps a delayed message from making an old incarnation the latest again. */
    final Set<Long> knownIncarnations = new HashSet<>();

    long latestIncarnation;
    long previousIncarnation;
    boolean knowsOwnIncarnation;
    boolean hasAnnouncedStop;
  }

  private final ReplicaState state;
  private final Map<Integer, Peer> peers = new HashMap<>();
  private final Set<Integer> confirmingHolders = new HashSet<>();

  /** Whether the host has proved the disk current, so that the holders only have to answer. */
  private final boolean isDiskCurrent;

  private @Nullable StopRecord record;

  CleanStops(ReplicaState state, HardState stored) {
    this.state = state;
    isDiskCurrent = !stored.recovering();
    StopRecord storedRecord = stored.stopRecord();
    if (storedRecord != null
        && storedRecord.lastIndex() == state.log.lastIndex()
        && storedRecord.lastTerm() == state.log.lastTerm()) {
      record = storedRecord;
    }
  }

  /** Must see every message, also one for another incarnation, before it is answered. */
  void onMessage(Envelope envelope) {
    Peer peer = getPeer(envelope.senderId());
    long incarnation = envelope.senderIncarnation();
    if (incarnation != peer.latestIncarnation) {
      if (!peer.knownIncarnations.add(incarnation)) {
        return;
      }
      peer.previousIncarnation = peer.latestIncarnation;
      peer.latestIncarnation = incarnation;
      peer.knowsOwnIncarnation = false;
      peer.hasAnnouncedStop = false;
    }
    peer.knowsOwnIncarnation |= envelope.receiverIncarnation() == state.incarnation();
    peer.hasAnnouncedStop |= envelope.message() instanceof Message.StopNotice;
  }

  /** Returns the incarnation that preceded the sender of {@code query}, or 0 if it is unknown. */
  long findPreviousIncarnation(Envelope query) {
    Peer peer = getPeer(query.senderId());
    return state.isCurrent() && peer.latestIncarnation == query.senderIncarnation()
        ? peer.previousIncarnation
        : 0;
  }

  /**
   * Returns null unless failures have left exactly a majority. The next start then depends on the
   * holders anyway, and no configuration can commit without one of them.
   */
  @Nullable StopRecord createRecord(IntPredicate isReachable) {
    Configuration configuration = state.configuration();
    Map<Integer, Long> holders = new TreeMap<>();
    for (int nodeId : Membership.copyWithout(configuration.voters(), state.nodeId)) {
      Peer peer = getPeer(nodeId);
      if (peer.hasAnnouncedStop) {
        return null;
      }
      if (isReachable.test(nodeId) && peer.knowsOwnIncarnation) {
        holders.put(nodeId, peer.latestIncarnation);
      }
    }
    boolean isUseful =
        state.isCurrent()
            && configuration.isVoter(state.nodeId)
            && configuration.index() == state.log.committedConfiguration().index()
            && holders.size() + 1 == configuration.quorumSize()
            && configuration.quorumSize() < configuration.voters().size();
    return isUseful
        ? new StopRecord(
            state.incarnation(),
            state.log.lastIndex(),
            state.log.lastTerm(),
            configuration.index(),
            holders)
        : null;
  }

  /** Returns true, at most once, if {@code reply} completes the proof that the disk is current. */
  boolean completesProof(Envelope envelope, Message.TermReply reply) {
    Long holderIncarnation =
        record == null ? null : record.holderIncarnations().get(envelope.senderId());
    if (record == null || holderIncarnation == null) {
      return false;
    }
    if (isDiskCurrent
        || (envelope.senderIncarnation() == holderIncarnation
            && reply.previousIncarnation() == record.incarnation()
            && reply.latest().index() == record.configurationIndex())) {
      confirmingHolders.add(envelope.senderId());
    }
    boolean isComplete = confirmingHolders.size() == record.holderIncarnations().size();
    if (isComplete) {
      discardRecord();
    }
    return isComplete;
  }

  void discardRecord() {
    record = null;
  }

  private Peer getPeer(int nodeId) {
    return peers.computeIfAbsent(nodeId, _ -> new Peer());
  }
}
