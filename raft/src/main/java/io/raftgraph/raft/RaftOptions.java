package io.raftgraph.raft;

import java.util.concurrent.TimeUnit;

/**
 * Timeouts and limits of a replica. No safety property depends on them.
 *
 * @param heartbeatIntervalNs the period of heartbeats and retransmissions
 * @param electionTimeoutNs a follower campaigns after 1 to 1.5 times this without a leader, and a
 *     leader steps down after this without a majority
 * @param quiescenceDelayNs a group without work for this long sends one heartbeat per second
 * @param diskStallTimeoutNs a leader gives up leadership if its disk completes nothing for this
 *     long while its followers' disks do
 * @param commitDelayNs how long a new commit index may wait for an append to carry it, if proposals
 *     have recently been more frequent than this
 * @param maxMessageBytes the entries in one message; a larger entry is sent alone
 * @param maxInFlightBytes the unacknowledged entries per follower
 * @param maxUnappliedBytes the unapplied entries at which {@link RaftNode#canPropose} is false
 * @param maxTailBytes the applied entries that stay in memory for a lagging follower
 * @param maxReplayEntries how many entries older than the in-memory tail the leader loads for a
 *     follower; one that needs more repairs itself. {@link Long#MAX_VALUE} selects entry replay
 */
public record RaftOptions(
    long heartbeatIntervalNs,
    long electionTimeoutNs,
    long quiescenceDelayNs,
    long diskStallTimeoutNs,
    long commitDelayNs,
    int maxMessageBytes,
    long maxInFlightBytes,
    long maxUnappliedBytes,
    long maxTailBytes,
    long maxReplayEntries) {

  public static final RaftOptions DEFAULTS =
      new RaftOptions(
          TimeUnit.MILLISECONDS.toNanos(100),
          TimeUnit.MILLISECONDS.toNanos(750),
          TimeUnit.SECONDS.toNanos(5),
          TimeUnit.MILLISECONDS.toNanos(1000),
          TimeUnit.MILLISECONDS.toNanos(2),
          256 << 10,
          2 << 20,
          16 << 20,
          2 << 20,
          256);
}
