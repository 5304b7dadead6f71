package io.raftgraph.raft;

/**
 * Confirms leadership in rounds, for the leader's reads, its followers' reads and lag samples.
 *
 * <p>Every append carries the latest round and every reply echoes it. A round is confirmed when a
 * majority has echoed it, which proves that no newer leader existed when it started.
 */
final class LeaderReads {
  private static final int RING_SIZE = 32;

  private final ReplicaState state;
  private final Followers followers;
  private final long termStartIndex;

  /** The read index by round. An overwritten slot holds a later index, which is valid as well. */
  private final long[] readIndexes = new long[RING_SIZE];

  private long round;
  private long confirmedRound;

  /** The latest round that a follower's read waits for. */
  private long followerRequestedRound;

  /** The latest round for which the followers were told to reply at once. */
  private long urgentRound;

  /** The round whose confirmation refreshes this replica's own lag bound, and its start time. */
  private long sampledRound;

  private long sampledTimeNs;

  LeaderReads(ReplicaState state, Followers followers, long termStartIndex) {
    this.state = state;
    this.followers = followers;
    this.termStartIndex = termStartIndex;
  }

  long round() {
    return round;
  }

  /**
   * Starts a round if appends are sent anyway ({@code broadcasting}), or if reads wait and no
   * urgent round is in flight. The second condition makes batches of reads grow with the load.
   */
  void prepareFlush(boolean broadcasting) {
    long requestedRound = Math.max(state.reads.requestedRound(), followerRequestedRound);
    boolean requested = requestedRound > Math.max(urgentRound, state.reads.confirmedRound());
    if (!broadcasting && !(requested && urgentRound <= confirmedRound)) {
      return;
    }
    round = state.reads.startRound();
    readIndexes[(int) (round % RING_SIZE)] = getReadIndex();
    if (sampledRound <= confirmedRound) {
      sampledRound = round;
      sampledTimeNs = state.uptimeNs();
    }
    if (requested) {
      urgentRound = round;
      for (FollowerProgress member : followers.members()) {
        member.replyRequired |= member.isCounted() && member.replyTimeNs != 0;
      }
    }
    if (state.configuration().quorumSize() == 1) {
      confirmRounds();
    }
  }

  void onAppendReply(FollowerProgress member, Message.AppendReply reply) {
    if (formsQuorumWithLeader(member, reply.current())) {
      member.echoedTimeNs = reply.sentTimeNs();
      member.echoedIndex = getReadIndex();
    } else if (member.pendingEchoTimeNs == 0) {
      member.pendingEchoTimeNs = reply.sentTimeNs();
      member.pendingEchoRound = state.reads.nextRound();
    }
    if (reply.current() && reply.readRound() > member.acknowledgedRound) {
      member.acknowledgedRound = reply.readRound();
      if (member.acknowledgedRound > confirmedRound) {
        confirmRounds();
      }
    }
  }

  /** Includes a member that has just become reachable or current in the urgent round in flight. */
  void onMemberAvailable(FollowerProgress member) {
    if (urgentRound > confirmedRound) {
      member.replyRequired = true;
    }
  }

  void onReadIndexRequest(FollowerProgress member, Message.ReadIndexRequest request) {
    if (formsQuorumWithLeader(member, request.current())) {
      sendReadIndex(member, request, getReadIndex());
    } else if (member.pendingRead == null) {
      member.pendingRead = request;
      member.pendingReadRound = followerRequestedRound = state.reads.nextRound();
      state.requestFlush();
    }
  }

  /**
   * The member was in this term when it sent its message, and the leader still is. If the two are a
   * majority, no newer leader existed at that time, and the message needs no round.
   */
  private boolean formsQuorumWithLeader(FollowerProgress member, boolean current) {
    int quorumSize = state.configuration().quorumSize();
    return quorumSize == 1 || (quorumSize == 2 && member.voter && current);
  }

  /**
   * Until this term's first entry commits, any entry before it may already be committed. No replica
   * applies a later entry before it is durable here, so reads need not wait for a stalled disk.
   */
  private long getReadIndex() {
    return Math.max(Math.min(state.log.commitIndex(), state.log.durableIndex()), termStartIndex);
  }

  private void confirmRounds() {
    long quorumRound = followers.getQuorumValue(round, member -> member.acknowledgedRound);
    if (quorumRound <= confirmedRound) {
      return;
    }
    confirmedRound = quorumRound;
    long readIndex = readIndexes[(int) (confirmedRound % RING_SIZE)];
    state.reads.confirmRound(confirmedRound, readIndex);
    if (Math.max(state.reads.requestedRound(), followerRequestedRound) > confirmedRound) {
      state.requestFlush();
    }
    if (sampledRound <= confirmedRound) {
      state.lag.addSample(sampledTimeNs, readIndex);
    }
    for (FollowerProgress member : followers.members()) {
      if (member.pendingEchoTimeNs != 0 && member.pendingEchoRound <= confirmedRound) {
        member.echoedTimeNs = member.pendingEchoTimeNs;
        member.echoedIndex = readIndex;
        member.pendingEchoTimeNs = 0;
      }
      if (member.pendingRead != null && member.pendingReadRound <= confirmedRound) {
        sendReadIndex(member, member.pendingRead, readIndex);
        member.pendingRead = null;
      }
    }
  }

  private void sendReadIndex(
      FollowerProgress member, Message.ReadIndexRequest request, long readIndex) {
    state.sendMessage(
        member.nodeId,
        new Message.ReadIndexReply(request.round(), request.sentTimeNs(), readIndex));
  }
}
