package io.raftgraph.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The members of a group, as sorted node ids. It takes effect when it is appended to the log.
 *
 * @param index the index of the entry that holds it, or 0 if it does not come from the log
 * @param exchangedVoters empty, or a leaving voter and its replacement among an even number of
 *     voters. A quorum is then a majority without the one and also without the other (joint
 *     consensus). A majority of all voters is still a quorum, and intersects every other.
 */
public record Configuration(
    long index, List<Integer> voters, List<Integer> learners, List<Integer> exchangedVoters) {
  /** The node id that stands for no leader or no vote. */
  public static final int NO_NODE = -1;

  /** The configuration of a replica that learns the members from its leader. */
  public static final Configuration EMPTY = ofVoters(List.of());

  private static final byte FORMAT_VERSION = 1;

  /** Has the two exchanged voters between the header and the members. */
  private static final byte JOINT_FORMAT_VERSION = 2;

  private static final int HEADER_BYTES = 13;

  public Configuration {
    voters = voters.stream().sorted().toList();
    learners = learners.stream().sorted().toList();
    exchangedVoters = exchangedVoters.stream().sorted().toList();
  }

  public Configuration(long index, List<Integer> voters, List<Integer> learners) {
    this(index, voters, learners, List.of());
  }

  /** Returns the configuration of an empty log. */
  public static Configuration ofVoters(List<Integer> voters) {
    return new Configuration(0, voters, List.of());
  }

  public boolean isVoter(int nodeId) {
    return voters.contains(nodeId);
  }

  public boolean isMember(int nodeId) {
    return isVoter(nodeId) || learners.contains(nodeId);
  }

  /** Returns the voters, followed by the learners. */
  public List<Integer> members() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  /** Returns the number of voters in a majority. */
  public int quorumSize() {
    return voters.size() / 2 + 1;
  }

  /** Returns whether the voters that satisfy {@code isIncluded} can elect and commit. */
  public boolean hasQuorum(Predicate<Integer> isIncluded) {
    long includedCount = voters.stream().filter(isIncluded).count();
    return includedCount >= quorumSize()
        || (!exchangedVoters.isEmpty()
            && includedCount == voters.size() / 2
            && exchangedVoters.stream().noneMatch(isIncluded));
  }

  public byte[] encode() {
    List<Integer> members = Stream.concat(exchangedVoters.stream(), members().stream()).toList();
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + Integer.BYTES * members.size());
    buffer
        .put(exchangedVoters.isEmpty() ? FORMAT_VERSION : JOINT_FORMAT_VERSION)
        .putLong(index)
        .putInt(voters.size());
    members.forEach(buffer::putInt);
    return buffer.array();
  }

  /** Reverses {@link #encode}, or throws {@link IllegalArgumentException}. */
  public static Configuration decode(byte[] bytes) {
    if (bytes.length < HEADER_BYTES
        || (bytes[0] != FORMAT_VERSION && bytes[0] != JOINT_FORMAT_VERSION)
        || (bytes.length - HEADER_BYTES) % Integer.BYTES != 0) {
      throw new IllegalArgumentException(
          "configuration of "
              + bytes.length
              + " bytes is not in format "
              + FORMAT_VERSION
              + " or "
              + JOINT_FORMAT_VERSION);
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(1);
    long index = buffer.getLong();
    int voterCount = buffer.getInt();
    int exchangedCount = bytes[0] == JOINT_FORMAT_VERSION ? 2 : 0;
    List<Integer> exchangedVoters = new ArrayList<>();
    List<Integer> members = new ArrayList<>();
    while (buffer.hasRemaining()) {
      (exchangedVoters.size() < exchangedCount ? exchangedVoters : members).add(buffer.getInt());
    }
    if (voterCount < 0 || voterCount > members.size()) {
      throw new IllegalArgumentException(
          "voter count " + voterCount + " is outside 0.." + members.size());
    }
    return new Configuration(
        index,
        members.subList(0, voterCount),
        members.subList(voterCount, members.size()),
        exchangedVoters);
  }
}
