package io.raftgraph.graph.state;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The replicated state of the mirroring between this shard and one peer shard, in both directions.
 *
 * <p>A mirror is the encoded change of an out half. Its number is the edge's version, which is the
 * sequence of that change, so neither side logs a separate counter.
 */
public final class MirrorLink {
  /**
   * One element of the outbox.
   *
   * @param endOffset the total length of this link's mirrors through this one; not replicated
   */
  public record Mirror(long version, Slice change, long endOffset) {}

  /** A leader's copy of the receiving state, which includes its pending entries. */
  static final class Position {
    long receivedVersion;
    long peerEpoch;

    /** Whether an operator's override lost saved writes, so that halves may disagree. */
    boolean isDiverged;
  }

  private ArrayList<Mirror> outbox = new ArrayList<>();
  private long endOffset;
  private long trimmedVersion;
  private long tailVersion;
  private long receivedVersion;
  private long peerIndex;
  private long peerEpoch;
  private boolean isDiverged;

  /** Returns the version of the last mirror for the peer, or 0. */
  public long getTailVersion() {
    return tailVersion;
  }

  /** Returns the version of the last mirror that the log records as saved by the peer, or 0. */
  public long getTrimmedVersion() {
    return trimmedVersion;
  }

  /** Returns the version of the last applied mirror from the peer, or 0. */
  public long getReceivedVersion() {
    return receivedVersion;
  }

  /**
   * Returns an index of the peer's log that covers every trimmed mirror and the out half of every
   * received delete.
   */
  public long getPeerIndex() {
    return peerIndex;
  }

  /** Returns the mirrors after {@code version}, valid until the next entry is applied. */
  public List<Mirror> listMirrorsAfter(long version) {
    int low = 0;
    int high = outbox.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (outbox.get(middle).version <= version) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return outbox.subList(low, outbox.size());
  }

  public long getBytesAfter(long version) {
    if (Math.max(version, trimmedVersion) >= tailVersion) {
      return 0;
    }
    Mirror first = listMirrorsAfter(version).getFirst();
    return endOffset - first.endOffset + first.change.length();
  }

  void append(long version, Slice change) {
    endOffset += change.length();
    tailVersion = version;
    outbox.add(new Mirror(version, change.copy(), endOffset));
  }

  void setReceivedVersion(long version) {
    receivedVersion = version;
  }

  Position copyPosition() {
    Position position = new Position();
    position.receivedVersion = receivedVersion;
    position.peerEpoch = peerEpoch;
    position.isDiverged = isDiverged;
    return position;
  }

  void resetReceiving(long epoch) {
    peerEpoch = epoch;
    isDiverged = true;
  }

  void recordProgress(long savedVersion, long index) {
    peerIndex = Math.max(peerIndex, index);
    if (savedVersion > trimmedVersion) {
      trimmedVersion = savedVersion;
      outbox = new ArrayList<>(listMirrorsAfter(savedVersion));
    }
  }

  void encode(WireWriter output) {
    output.writeVarint(trimmedVersion).writeVarint(receivedVersion).writeVarint(peerIndex);
    output.writeVarint(peerEpoch).writeBoolean(isDiverged).writeVarint(outbox.size());
    for (Mirror mirror : outbox) {
      mirror.change.writeDelimited(output.writeVarint(mirror.version));
    }
  }

  void load(WireReader input) {
    trimmedVersion = input.readVarint();
    tailVersion = trimmedVersion;
    receivedVersion = input.readVarint();
    peerIndex = input.readVarint();
    peerEpoch = input.readVarint();
    isDiverged = input.readBoolean();
    for (int count = input.readVarint32(); count > 0; count--) {
      append(input.readVarint(), new Slice().readDelimited(input));
    }
  }
}
