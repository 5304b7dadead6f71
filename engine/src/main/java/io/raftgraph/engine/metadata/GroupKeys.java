package io.raftgraph.engine.metadata;

/** The keys of the metadata values that define consumer groups. */
public final class GroupKeys {
  public static final String STATE_PREFIX = "group/";

  /** Separate from the group's state, which every heartbeat decodes and every rebalance logs. */
  public static final String START_TOKENS_PREFIX = "group-start/";

  /** Holds the highest generation of a deleted group, so that a group's epochs never repeat. */
  public static final String DELETED_GENERATION = "group-generation";

  private GroupKeys() {}

  static boolean isGroupKey(String key) {
    return key.startsWith(STATE_PREFIX)
        || key.startsWith(START_TOKENS_PREFIX)
        || key.equals(DELETED_GENERATION);
  }
}
