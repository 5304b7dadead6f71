package io.raftgraph.raft;

import java.util.List;

/** The messages between the replicas of a group. */
public sealed interface Message {
  /** Announces the sender's incarnation: at start, and in reply to a message with a stale one. */
  record Hello() implements Message {}

  /** Requests a vote in the sender's term or, if {@code preVote}, support for the next term. */
  record VoteRequest(boolean preVote, long lastIndex, long lastTerm) implements Message {}

  /**
   * Answers a {@link VoteRequest} that was sent in {@code requestTerm}.
   *
   * @param current false if the vote counts only in a unanimous election
   * @param joining whether the voter started empty and has not yet been current
   */
  record VoteReply(
      boolean preVote, long requestTerm, boolean granted, boolean current, boolean joining)
      implements Message {}

  /**
   * Replicates entries. Without entries it is a heartbeat, a probe or a commit notification.
   *
   * @param generation rises when the leader rewinds, so that it can ignore stale rejections
   * @param previousTerm 0 if the entry at {@code previousIndex} is no longer in memory
   * @param replicatedIndex the last entry that every member holds
   * @param lastIndex the end of the leader's log
   * @param readRound the leader's latest confirmation round
   * @param replyRequired whether to reply without waiting for the entries to become durable
   * @param quiescent whether the next heartbeat may be a second away
   * @param echoedTimeNs an {@link AppendReply#sentTimeNs} of the receiver, or 0
   * @param echoedIndex an index that covers all that was committed at {@code echoedTimeNs}
   */
  record Append(
      int generation,
      long previousIndex,
      long previousTerm,
      List<Entry> entries,
      long commitIndex,
      long replicatedIndex,
      long lastIndex,
      long readRound,
      boolean replyRequired,
      boolean quiescent,
      long echoedTimeNs,
      long echoedIndex)
      implements Message {}

  /** Whether a follower takes entries. */
  enum AppendStatus {
    ACCEPTED,
    REJECTED,
    REPAIRING
  }

  /**
   * Reports a follower's state after one or more {@link Append} messages.
   *
   * @param matchIndex the last durable entry that is known to match the leader's log
   * @param retryIndex if rejected, the {@code previousIndex} to try next
   * @param current false if the reply must not count toward any majority
   * @param sentTimeNs the follower's uptime, which is positive
   */
  record AppendReply(
      int generation,
      AppendStatus status,
      long matchIndex,
      long retryIndex,
      boolean current,
      long readRound,
      long sentTimeNs)
      implements Message {}

  /** Tells a follower to copy the committed log through {@code commitIndex} from its peers. */
  record RepairRequest(int generation, long commitIndex, Configuration configuration)
      implements Message {}

  /** Requests a read index for the sender's rounds up to {@code round}. */
  record ReadIndexRequest(long round, long sentTimeNs, boolean current) implements Message {}

  /** Echoes a {@link ReadIndexRequest} with an index that covers all that was committed then. */
  record ReadIndexReply(long round, long echoedTimeNs, long index) implements Message {}

  /** Asks for the receiver's term and configuration on behalf of a recovering replica. */
  record TermQuery() implements Message {}

  /**
   * Answers a {@link TermQuery}. The term is in the envelope. Both configurations are empty if the
   * sender has started empty and not yet recovered, or has no entry of its epoch.
   */
  record TermReply(Configuration committed, Configuration latest) implements Message {}

  /** Transfers leadership: the receiver starts an election without a pre-vote. */
  record TimeoutNow() implements Message {}
}
