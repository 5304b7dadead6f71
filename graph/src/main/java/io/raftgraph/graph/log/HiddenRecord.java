package io.raftgraph.graph.log;

import io.raftgraph.protocol.wire.MalformedDataException;

/** The kinds of record that change replicated state but are not part of the change stream. */
public enum HiddenRecord {
  /** The results of a request, for deduplication. */
  OUTCOME(16),
  /** Sets the expiry watermark, and discards the outcomes whose time it has reached. */
  OUTCOME_EXPIRY(17),
  /** What a peer shard is known to have applied; trims the outbox for that shard. */
  MIRROR_PROGRESS(18),
  /** Sets or removes a system value. */
  SYSTEM_VALUE(19),
  /** Sets the positions of a link during the rebuild of either shard. */
  LINK_POSITIONS(24),
  /** Marks the halves from a peer shard as possibly different from their other halves. */
  MIRROR_RESET(20),
  /** Gives all later outcomes at least this time. */
  OUTCOME_TIME(21);

  private static final HiddenRecord[] KINDS = values();

  public final int code;

  HiddenRecord(int code) {
    this.code = code;
  }

  public static HiddenRecord fromCode(int code) {
    for (HiddenRecord kind : KINDS) {
      if (kind.code == code) {
        return kind;
      }
    }
    throw new MalformedDataException("log record kind " + code + " is unknown to this release");
  }
}
