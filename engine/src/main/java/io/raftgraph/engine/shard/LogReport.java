package io.raftgraph.engine.shard;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * A voter's answer to a probe: the position of its last log entry. A leader whose configuration is
 * applied gives its applied index instead, because nobody can have seen a later entry. Mutable.
 */
public final class LogReport {
  /** -1 if the node has no current replica. */
  private long term = -1;

  private long index;
  private boolean isLeader;

  public boolean isPresent() {
    return term >= 0;
  }

  public boolean isLeader() {
    return isLeader;
  }

  public long getTerm() {
    return term;
  }

  public long getIndex() {
    return index;
  }

  public void clear() {
    set(-1, 0, false);
  }

  public void set(long newTerm, long newIndex, boolean isFromLeader) {
    term = newTerm;
    index = newIndex;
    isLeader = isFromLeader;
  }

  public void copyFrom(LogReport other) {
    set(other.term, other.index, other.isLeader);
  }

  /** Compares by term first: a longer log of an older term may lack committed entries. */
  public boolean isAfter(long otherTerm, long otherIndex) {
    return term != otherTerm ? term > otherTerm : index > otherIndex;
  }

  /**
   * Returns whether this position includes each entry of the sender of {@code other} whose commit
   * anybody can have seen.
   */
  public boolean covers(LogReport other) {
    return isLeader ? other.term <= term : !other.isAfter(term, index);
  }

  public void writeTo(WireWriter output) {
    output.writeVarint(term + 1).writeVarint(index).writeBoolean(isLeader);
  }

  public void readFrom(WireReader input) {
    set(input.readVarint() - 1, input.readVarint(), input.readBoolean());
  }
}
