package io.raftgraph.engine.query.message;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Configuration;
import java.util.List;

/**
 * The reply to a {@link NodeReadRequest}: a status per item, which may end early. An instance is a
 * reusable view of one header.
 */
public final class NodeReadReply {
  /** Followed by the output of {@code LocalRead.readItem}. */
  public static final int ANSWERED = 0;

  /** The node has no current replica of the item's shard, or that replica is behind. */
  public static final int LAGGING = 1;

  /** No majority reported in time, or the replica was applying a large entry. */
  public static final int DECLINED = 2;

  /** The item exceeds two slices or the size limit, keeps missing pages, or its operator failed. */
  public static final int TOO_LARGE = 3;

  /**
   * Like {@link #ANSWERED}, but first followed by a header. That also holds for the later items
   * with {@link #ANSWERED}.
   */
  public static final int ANSWERED_WITH_HEADER = 4;

  private final WireReader voterIds = new WireReader();
  private long claimedTerm;
  private long configurationIndex;
  private long appliedIndex;

  /**
   * Writes {@link #ANSWERED_WITH_HEADER} and the header.
   *
   * @param claimedTerm the term in which the replica claims to lead {@code configuration}, or 0
   */
  public static void writeHeader(
      long claimedTerm, Configuration configuration, long appliedIndex, WireWriter output) {
    output.writeByte(ANSWERED_WITH_HEADER).writeBoolean(claimedTerm > 0);
    if (claimedTerm > 0) {
      List<Integer> voters = configuration.voters();
      output.writeVarint(claimedTerm).writeVarint(configuration.index()).writeVarint(voters.size());
      for (int index = 0; index < voters.size(); index++) {
        output.writeVarint(voters.get(index));
      }
    }
    output.writeVarint(appliedIndex);
  }

  /** Reads the header that follows the status {@link #ANSWERED_WITH_HEADER}. */
  public void readHeader(WireReader input) {
    claimedTerm = input.readBoolean() ? input.readVarint() : 0;
    if (claimedTerm > 0) {
      configurationIndex = input.readVarint();
      int voterCount = input.readVarint32();
      int offset = input.position();
      for (int index = 0; index < voterCount; index++) {
        input.readVarint32();
      }
      voterIds.wrap(input.array(), offset, input.position() - offset);
    }
    appliedIndex = input.readVarint();
  }

  /** Returns 0 if the header has no claim. */
  public long getClaimedTerm() {
    return claimedTerm;
  }

  public long getConfigurationIndex() {
    return configurationIndex;
  }

  /** Returns the voters of the claim, as varints. */
  public WireReader getVoterIds() {
    return voterIds;
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }
}
