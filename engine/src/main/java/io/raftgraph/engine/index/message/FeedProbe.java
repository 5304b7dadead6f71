package io.raftgraph.engine.index.message;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The body of {@link MessageType#INDEX_PROBE}: a {@link Header}, and then one request per shard. An
 * instance is a reusable view of one request.
 */
public final class FeedProbe {
  /**
   * Starts a probe, and is echoed at the start of its {@link MessageType#INDEX_REPORT}.
   *
   * @param incarnation distinguishes the reports for an earlier index of the node
   * @param layoutFingerprint a replica that does not know the layout sends no entries and no tail
   */
  public record Header(long incarnation, long round, long layoutFingerprint) {
    public void writeTo(WireWriter output) {
      output.writeLong(incarnation).writeLong(round).writeLong(layoutFingerprint);
    }

    public static Header readFrom(WireReader input) {
      return new Header(input.readLong(), input.readLong(), input.readLong());
    }
  }

  public int shard;

  /** Whether the report must hold the entries after {@link #appliedIndex}, and the tail. */
  public boolean needsEntries;

  /** Whether the entries must include those of earlier reports, because one of these was lost. */
  public boolean needsRetransmission;

  public long appliedIndex;

  public void writeTo(WireWriter output) {
    output.writeVarint(4L * shard + (needsEntries ? 1 : 0) + (needsRetransmission ? 2 : 0));
    if (needsEntries) {
      output.writeVarint(appliedIndex);
    }
  }

  public void readFrom(WireReader input) {
    int shardAndFlags = input.readVarint32();
    shard = shardAndFlags / 4;
    needsEntries = (shardAndFlags & 1) != 0;
    needsRetransmission = (shardAndFlags & 2) != 0;
    appliedIndex = needsEntries ? input.readVarint() : 0;
  }
}
