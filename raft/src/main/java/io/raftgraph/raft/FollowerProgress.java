package io.raftgraph.raft;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A leader's state for one other member. It is replaced when the member's incarnation changes. */
final class FollowerProgress {
  /** What the leader sends. */
  enum Mode {
    /** Empty appends, until the follower accepts one at {@code nextIndex - 1}. */
    PROBE,
    /** Entries, without waiting for acknowledgements, up to the byte window. */
    STREAM,
    /** Only heartbeats, while the follower copies files. */
    REPAIR
  }

  private record InFlightBatch(long lastIndex, long bytes) {}

  final int nodeId;
  boolean voter;
  Mode mode = Mode.PROBE;
  int generation;
  long nextIndex;
  long matchIndex;
  boolean current;
  boolean loading;

  /** The next index when the last repair was requested, or 0 once the member has caught up. */
  long repairStartIndex;

  /** The time of the last reply, or 0 if there was none since the last disconnect. */
  long replyTimeNs;

  long acknowledgedRound;
  long sentCommitIndex;

  /** Whether the next flush sends an append that requires a reply, even one without entries. */
  boolean replyRequired;

  /** The lag sample that the next append carries, unless {@code echoedTimeNs} is 0. */
  long echoedTimeNs;

  long echoedIndex;

  /** The follower's time that is echoed when {@code pendingEchoRound} is confirmed, or 0. */
  long pendingEchoTimeNs;

  long pendingEchoRound;

  /** The request that is answered when {@code pendingReadRound} is confirmed. */
  Message.@Nullable ReadIndexRequest pendingRead;

  long pendingReadRound;

  private final ArrayDeque<InFlightBatch> inFlightBatches = new ArrayDeque<>();
  private long inFlightBytes;

  FollowerProgress(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Returns whether this member's replies count toward a majority. */
  boolean isCounted() {
    return voter && current;
  }

  long getContactTimeNs(ReplicaState state) {
    return state.quiescence.getContactTimeNs(nodeId, replyTimeNs);
  }

  boolean isReachable(ReplicaState state) {
    return replyTimeNs != 0
        && state.uptimeNs() - getContactTimeNs(state) < state.options.electionTimeoutNs();
  }

  boolean isCaughtUp(ReplicaState state) {
    return current
        && mode == Mode.STREAM
        && matchIndex >= state.log.baseIndex()
        && isReachable(state);
  }

  /** Returns whether the leader has nothing to send to this member, whose node is alive. */
  boolean isSettled(ReplicaState state) {
    return matchIndex == state.log.lastIndex()
        && sentCommitIndex == matchIndex
        && isCaughtUp(state)
        && state.host.getNodeSilenceNs(nodeId) <= state.options.electionTimeoutNs() / 2;
  }

  long inFlightBytes() {
    return inFlightBytes;
  }

  void recordSent(List<Entry> entries) {
    long bytes = 0;
    for (int i = 0; i < entries.size(); i++) {
      bytes += entries.get(i).sizeBytes();
    }
    nextIndex += entries.size();
    inFlightBytes += bytes;
    inFlightBatches.add(new InFlightBatch(nextIndex - 1, bytes));
  }

  void recordMatch(long index) {
    matchIndex = Math.max(matchIndex, index);
    nextIndex = Math.max(nextIndex, matchIndex + 1);
    while (!inFlightBatches.isEmpty() && inFlightBatches.getFirst().lastIndex() <= matchIndex) {
      inFlightBytes -= inFlightBatches.removeFirst().bytes();
    }
  }

  /** Switches to {@code newMode} and forgets the entries in flight. */
  void startGeneration(Mode newMode, int newGeneration) {
    mode = newMode;
    generation = newGeneration;
    inFlightBatches.clear();
    inFlightBytes = 0;
  }
}
