package io.raftgraph.engine.query.message;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/** The header of a {@code SHARD_READ}. The request of a {@code LocalRead} follows it. */
public record ShardReadRequest(long remainingNs, Requirement requirement) {
  private static final int READ_INDEX_READ = 0;
  private static final int FOLLOWER_READ = 1;
  private static final int BARRIER_READ = 2;

  /** What the replica must have applied before it answers. */
  public sealed interface Requirement {}

  /**
   * Every write that was saved before the request began.
   *
   * @param usesBarrier whether any replica may answer; otherwise the leader does, by ReadIndex
   * @param minIndex the highest index of the shard that an earlier hop has seen
   */
  public record LeaderRead(boolean usesBarrier, CallStamp stamp, long minIndex)
      implements Requirement {}

  /** A bookmark and a bound on the lag. The replica waits briefly for {@code preferredIndex}. */
  public record FollowerRead(long bookmarkPosition, long preferredIndex, long maxLagMs)
      implements Requirement {}

  public static ShardReadRequest readFrom(WireReader input) {
    long remainingNs = input.readVarint();
    int mode = input.readByte();
    return new ShardReadRequest(
        remainingNs,
        mode == FOLLOWER_READ
            ? new FollowerRead(input.readVarint(), input.readVarint(), input.readLong())
            : new LeaderRead(mode == BARRIER_READ, CallStamp.readFrom(input), input.readVarint()));
  }

  public void writeTo(WireWriter output) {
    output.writeVarint(remainingNs);
    switch (requirement) {
      case LeaderRead read -> {
        read.stamp.writeTo(output.writeByte(read.usesBarrier ? BARRIER_READ : READ_INDEX_READ));
        output.writeVarint(read.minIndex);
      }
      case FollowerRead read ->
          output
              .writeByte(FOLLOWER_READ)
              .writeVarint(read.bookmarkPosition)
              .writeVarint(read.preferredIndex)
              .writeLong(read.maxLagMs);
    }
  }
}
